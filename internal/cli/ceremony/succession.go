package ceremony

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/strictjson"
	"meridian.example/meridian/ledger"
)

const successionVersion = 1

// Succession is the file in which two operators replace the third. model/succession.pml checks its rules.
type Succession struct {
	Version int `json:"version"`
	// Checkpoint is the latest certified block.
	Checkpoint *ledger.Checkpoint `json:"checkpoint"`
	// KeptBlock is nil, or the next block, which replicas have signed. The lost group may have completed its certificate.
	KeptBlock *ledger.Block `json:"kept_block,omitempty"`
	// Round and Change are those of the succession's own block.
	Round  uint64         `json:"round"`
	Change *ledger.Change `json:"change"`
	// Signatures has those of KeptBlock, if any, and then those of the succession's block.
	Signatures [][]ledger.ReplicaSignature `json:"signatures"`
}

// UnmarshalJSON implements [json.Unmarshaler].
func (s *Succession) UnmarshalJSON(data []byte) error {
	type fields Succession
	if err := errors.Join(strictjson.CheckFieldNames(json.NewDecoder(bytes.NewReader(data))), json.Unmarshal(data, (*fields)(s))); err != nil {
		return fmt.Errorf("decode succession: %w", err)
	}
	if s.Version != successionVersion || s.Checkpoint == nil || s.Change == nil || len(s.Signatures) != s.countBlocks() {
		return fmt.Errorf("decode succession: expected version %d, a checkpoint, a change and %d lists of signatures", successionVersion, s.countBlocks())
	}
	return nil
}

func (s *Succession) countBlocks() int {
	if s.KeptBlock != nil {
		return 2
	}
	return 1
}

// ProposeSuccession returns the unsigned succession of the group lostName, after the latest block that storage has signed.
func ProposeSuccession(genesis *ledger.Genesis, storage *replica.Storage, lostName string, successor []Identity, now time.Time) (*Succession, error) {
	checkpoint, err := storage.Blocks.GetCheckpoint()
	if err != nil {
		return nil, err
	}
	s := &Succession{Version: successionVersion, Checkpoint: checkpoint, KeptBlock: storage.GetSignedBlock()}
	s.Signatures = make([][]ledger.ReplicaSignature, s.countBlocks())
	tips, err := s.listTips(genesis)
	if err != nil {
		return nil, err
	}
	last := tips[len(tips)-1]
	base := last.Configuration
	lostGroup := slices.IndexFunc(base.Groups[:], func(g ledger.Group) bool { return g.Name == lostName })
	if lostGroup < 0 {
		return nil, fmt.Errorf("configuration %d has no group %q", base.Sequence, lostName)
	}
	s.Round, s.Change = max(base.RoundAt(now), last.Round+1), &ledger.Change{BaseHash: base.Hash(), LastHash: last.Hash}
	s.Change.Groups[lostGroup], err = assembleGroup(successor)
	return s, err
}

// assembleGroup returns the group of one operator's public files.
func assembleGroup(identities []Identity) (*ledger.Group, error) {
	byRole, draft := sortByRole(identities), new(ledger.Configuration)
	operatorNames, groupNames := listNames(byRole[RoleOperator]), listNames(byRole[RoleGroup])
	if len(groupNames) != 1 || !slices.Equal(operatorNames, groupNames) || len(byRole[RoleMember]) > 0 {
		return nil, fmt.Errorf("found operator files for %q, group files for %q and %d member files, expected one each of the first two and no member",
			operatorNames, groupNames, len(byRole[RoleMember]))
	}
	return &draft.Groups[0], fillGroups(draft, byRole)
}

// listTips returns the position before each block that needs a certificate.
func (s *Succession) listTips(genesis *ledger.Genesis) ([]ledger.Tip, error) {
	tip, err := s.Checkpoint.Verify(genesis)
	if err != nil || s.KeptBlock == nil {
		return []ledger.Tip{tip}, err
	}
	next, err := tip.PreviewBlock(s.KeptBlock)
	return []ledger.Tip{tip, next}, err
}

// OpenSuccession is a succession that applies to its ledger.
type OpenSuccession struct {
	*Succession
	genesis   *ledger.Genesis
	lostGroup uint8
	// blocks[i] follows tips[i], and has no certificate. The last is the succession's own.
	tips   []ledger.Tip
	blocks []*ledger.Block
	next   *ledger.Configuration
}

// Open verifies all but the signatures of s.
func (s *Succession) Open(genesis *ledger.Genesis) (*OpenSuccession, error) {
	o := &OpenSuccession{Succession: s, genesis: genesis}
	var err error
	if o.tips, err = s.listTips(genesis); err != nil {
		return nil, err
	}
	last, previous := o.tips[len(o.tips)-1], s.Checkpoint.Header
	if s.KeptBlock != nil {
		o.blocks, previous = []*ledger.Block{s.KeptBlock}, s.KeptBlock.Header
	}
	var isSuccession bool
	if o.lostGroup, isSuccession = s.Change.GetLostGroup(); !isSuccession || s.Change.LastHash != last.Hash || s.Round <= last.Round {
		return nil, fmt.Errorf("the change is no succession after block %d of round %d", last.Height, last.Round)
	}
	if o.next, err = last.Configuration.PreviewChange(s.Change, s.Round); err != nil {
		return nil, err
	}
	header := ledger.Header{
		Height: last.Height + 1, Round: s.Round, PreviousHash: last.Hash, EntriesRoot: ledger.ComputeEntriesRoot(nil), Table: ledger.TableAbsent,
		ConfigurationHash: last.Configuration.Hash(), NextConfigurationHash: o.next.Hash(), ChangeHash: s.Change.Hash(),
	}
	header.SetRate(previous.GetRate())
	o.blocks = append(o.blocks, &ledger.Block{Header: header, Change: s.Change})
	return o, o.next.CheckLimits()
}

// GetBase returns the configuration that the succession replaces.
func (o *OpenSuccession) GetBase() *ledger.Configuration { return o.tips[len(o.tips)-1].Configuration }

func (o *OpenSuccession) getHeight() uint64 { return o.blocks[len(o.blocks)-1].Header.Height }

func (o *OpenSuccession) listMissingOperators() []string {
	names := []string{}
	for index, isSigned := range o.GetBase().CheckSignatures(o.Change) {
		if !isSigned {
			names = append(names, o.next.Groups[index].Name)
		}
	}
	return names
}

// collectSignatures returns the valid signatures of o.blocks[index] by the surviving groups, and their number in each.
func (o *OpenSuccession) collectSignatures(index int) (valid map[ledger.ServerID]ledger.Signature, counts [ledger.GroupCount]int) {
	valid = map[ledger.ServerID]ledger.Signature{}
	c, hash := o.tips[index].Configuration, o.blocks[index].Header.Hash()
	for _, item := range o.Signatures[index] {
		server, _ := c.GetServer(item.Replica)
		if _, isKnown := valid[item.Replica]; !isKnown && c.IsReplica(item.Replica) && item.Replica.Group != o.lostGroup && server.PublicKey.Verify(hash, item.Signature) {
			valid[item.Replica] = item.Signature
			counts[item.Replica.Group]++
		}
	}
	return valid, counts
}

// Certify adds the signatures of a stopped replica, which afterwards votes for no block up to the succession.
func (o *OpenSuccession) Certify(storage *replica.Storage, keys []ed25519.PrivateKey) error {
	if names := o.listMissingOperators(); len(names) > 0 {
		return fmt.Errorf("the operators %q must sign first, because replicas certify their signatures", names)
	}
	identities := make([]*protocol.Identity, len(o.tips))
	for index, tip := range o.tips {
		if identity := protocol.FindIdentity(tip, keys); identity != nil && tip.Configuration.IsReplica(identity.Self) && identity.Self.Group != o.lostGroup {
			identities[index] = identity
		}
	}
	identity := cmp.Or(identities...)
	if identity == nil {
		return errors.New("key_files holds no key of a replica of the two surviving groups")
	}
	fence, err := o.checkReplica(storage, identity.Self.Group)
	if err != nil {
		return err
	}
	if err := o.checkAccepted(); err != nil {
		return err
	}
	if err := storage.SaveFence(fence); err != nil {
		return err
	}
	for index, identity := range identities {
		if identity != nil {
			signature := ledger.ReplicaSignature{Replica: identity.Self, Signature: ledger.Sign(identity.Key, o.blocks[index].Header.Hash())}
			o.Signatures[index] = append(slices.DeleteFunc(o.Signatures[index], func(s ledger.ReplicaSignature) bool { return s.Replica == identity.Self }), signature)
		}
	}
	return nil
}

// checkAccepted requires the setting by which a replica keeps its promise after the loss of its data_dir.
func (o *OpenSuccession) checkAccepted() error {
	var missing []string
	for _, block := range o.blocks {
		if hash := block.Header.Hash(); !slices.Contains(o.genesis.ListSuccessions(), hash) {
			missing = append(missing, strconv.Quote(hash.String()))
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("first add %s to this replica's setting successions, in place of the hashes of any abandoned succession: that keeps its promise if its data_dir is lost", strings.Join(missing, ", "))
	}
	return nil
}

// checkReplica returns the new fence of a replica of group, unless the succession could replace a certified block.
func (o *OpenSuccession) checkReplica(storage *replica.Storage, group uint8) (replica.Fence, error) {
	tip, expected, previous := storage.Blocks.Tip(), o.tips[0], storage.GetFence()
	fence, signedHash := replica.Fence{Height: o.getHeight()}, ledger.Hash{}
	if block := storage.GetSignedBlock(); block != nil {
		signedHash = block.Header.Hash()
	} else if previous.Height == tip.Height+2 {
		signedHash = previous.KeptHash
	}
	switch {
	case storage.MayLackSignedBlock():
		return fence, errors.New("this replica has lost its consensus state or blocks, and cannot know what it has signed: use the others")
	case tip.Height < expected.Height:
		return fence, fmt.Errorf("this replica has height %d, expected %d: start it beside the others until it has caught up", tip.Height, expected.Height)
	case tip.Hash != expected.Hash:
		return fence, fmt.Errorf("this replica has certified block %d, which the succession lacks: propose it again on this replica", tip.Height)
	case o.KeptBlock == nil:
		return fence, o.checkReplacement(signedHash, group)
	}
	fence.KeptHash = o.KeptBlock.Header.Hash()
	_, counts := o.collectSignatures(0)
	switch {
	case previous.Height == tip.Height+1:
		return fence, fmt.Errorf("this replica has certified a succession in place of block %d: complete that one, or use the others", tip.Height+1)
	case signedHash != ledger.Hash{} && signedHash != fence.KeptHash:
		return fence, fmt.Errorf("this replica has signed another block %d than the kept one", tip.Height+1)
	case signedHash == ledger.Hash{} && counts[group] == 0:
		return fence, fmt.Errorf("this replica has not built the kept block %d: first certify on one of its group that has, and if none has, propose again on this one", tip.Height+1)
	}
	return fence, nil
}

// checkReplacement permits a replica of group to give up the block that it has signed, if any. That block
// has no certificate if a majority of the other surviving group has signed the succession instead.
func (o *OpenSuccession) checkReplacement(signedHash ledger.Hash, group uint8) error {
	_, counts := o.collectSignatures(0)
	other := ledger.GroupCount*(ledger.GroupCount-1)/2 - group - o.lostGroup
	if otherGroup := &o.GetBase().Groups[other]; signedHash != (ledger.Hash{}) && counts[other] < otherGroup.MajoritySize() {
		return fmt.Errorf("this replica has signed block %d, which a member may hold: first certify on a majority of group %q, and if they refuse too, propose again on this replica",
			o.getHeight(), otherGroup.Name)
	}
	return nil
}

// listCertifiedBlocks returns the blocks with their certificates, or the groups that lack a majority.
func (o *OpenSuccession) listCertifiedBlocks() (blocks []*ledger.Block, missingGroups []string) {
	for index, block := range o.blocks {
		c, certified := o.tips[index].Configuration, *block
		valid, counts := o.collectSignatures(index)
		certified.Certificate = ledger.SelectMajorities(c, valid)
		for group, count := range counts {
			if name := c.Groups[group].Name; group != int(o.lostGroup) && count < c.Groups[group].MajoritySize() && !slices.Contains(missingGroups, name) {
				missingGroups = append(missingGroups, name)
			}
		}
		blocks = append(blocks, &certified)
	}
	return blocks, missingGroups
}

// Save appends the certified succession to the chain of a stopped replica whose settings accept it.
func (o *OpenSuccession) Save(storage *replica.Storage) error {
	blocks, missingGroups := o.listCertifiedBlocks()
	if len(missingGroups) > 0 {
		return fmt.Errorf("a majority of the replicas of %q has not certified the succession", missingGroups)
	}
	tip := storage.Blocks.Tip()
	// The blocks of a repeated or interrupted call are there already.
	blocks = slices.DeleteFunc(blocks, func(block *ledger.Block) bool {
		stored, err := storage.Blocks.ReadBlock(block.Header.Height)
		return err == nil && stored.Header.Hash() == block.Header.Hash()
	})
	for _, block := range blocks {
		var err error
		if tip, err = tip.Extend(block); err != nil {
			return err
		}
		if err := storage.Blocks.Append(block, tip); err != nil {
			return err
		}
	}
	return storage.Blocks.Sync()
}

// SuccessionReview is what operators, members and verifiers compare before they sign or accept a succession.
type SuccessionReview struct {
	Effect
	LastHeight uint64      `json:"last_height"`
	LastHash   ledger.Hash `json:"last_hash"`
	// MissingSignatures names operators, and MissingCertificates the groups without a majority of replicas.
	MissingSignatures   []string `json:"missing_signatures"`
	MissingCertificates []string `json:"missing_certificates"`
	// Hashes, once nothing is missing, is the value of the setting successions.
	Hashes []ledger.Hash `json:"successions"`
}

// Review describes the succession.
func (o *OpenSuccession) Review() (*SuccessionReview, error) {
	_, missingGroups := o.listCertifiedBlocks()
	review := &SuccessionReview{
		Effect: describeChange(o.GetBase(), o.next, o.Change), LastHeight: o.getHeight() - 1, LastHash: o.Change.LastHash,
		MissingSignatures: o.listMissingOperators(), MissingCertificates: append([]string{}, missingGroups...), Hashes: []ledger.Hash{},
	}
	if len(review.MissingSignatures)+len(missingGroups) == 0 {
		for _, block := range o.blocks {
			review.Hashes = append(review.Hashes, block.Header.Hash())
		}
	}
	return review, checkNewKeys(append(config.ListPastGroups(o.genesis, o.Checkpoint.Transitions), o.GetBase().Groups[:]...), o.next.Groups[o.lostGroup])
}

// checkNewKeys refuses a successor with a key that any group has had, since its holder could be a surviving operator.
func checkNewKeys(groups []ledger.Group, successor ledger.Group) error {
	for _, past := range groups {
		for _, before := range listGroupIdentities(&past) {
			for _, after := range listGroupIdentities(&successor) {
				if before.PublicKey == after.PublicKey && before.EncryptionKey == after.EncryptionKey {
					return fmt.Errorf("%s has the key of %s: a successor needs new keys", after.Subject, before.Subject)
				}
			}
		}
	}
	return nil
}
