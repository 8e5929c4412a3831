package api

// The senders whose records the member refuses.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/ledger"
)

func (h recordHandler) listBlockedSenders(r *request) error {
	list, senders := client.BlockedSenderList{Senders: []client.BlockedSender{}}, h.node.Received().GetBlockedSenders()
	for _, author := range slices.Sorted(maps.Keys(senders)) {
		if sender := senders[author]; sender.IsBlocked() {
			list.Senders = append(list.Senders, client.BlockedSender{Name: sender.Name, FirstHeight: sender.Ranges[len(sender.Ranges)-1].FirstHeight})
		}
	}
	return r.WriteJSON(http.StatusOK, list)
}

// listSenders shows who fills the inbox, largest first.
func (h recordHandler) listSenders(r *request) error {
	return h.serveRead(r, h.newRecordSource(componentReceived), func() (answer, error) {
		members := h.store.Tip().Configuration.Members
		usages, err := h.node.Received().MeasureSenders(r.Context(), func(index uint32) string {
			if int(index) >= len(members) { // The archive is ahead of the ledger copy.
				return ""
			}
			return members[index].Name
		})
		list := client.SenderList{Senders: []client.Sender{}}
		for name, usage := range usages {
			list.Senders = append(list.Senders, client.Sender{Name: name, Size: usage.Size, RecordCount: usage.RecordCount})
		}
		slices.SortFunc(list.Senders, func(a, b client.Sender) int { return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Name, b.Name)) })
		return answer{value: list}, err
	})
}

func (h recordHandler) blockSender(r *request) error {
	if r.parseBool("purge") {
		return h.applyBlockAction(r, inbox.ActionPurge)
	}
	return h.applyBlockAction(r, inbox.ActionBlock)
}

func (h recordHandler) unblockSender(r *request) error {
	return h.applyBlockAction(r, inbox.ActionUnblock)
}

func (h recordHandler) applyBlockAction(r *request, action inbox.BlockAction) error {
	name, received := r.PathValue("name"), h.node.Received()
	r.query.Set("name", name)
	if err := h.checkCounterparty(r, "name"); err != nil {
		return err
	}
	if name == h.node.GetHealth().Name {
		return newError(http.StatusBadRequest, "name is %q, which is this member", name)
	}
	// A purge has succeeded only when the inbox answers again.
	err := h.waitForCheck(r, func() error {
		if err := h.checkNotCatchingUp(); err != nil { // The action takes effect at the tip.
			return err
		}
		author := slices.IndexFunc(h.store.Tip().Configuration.Members, func(member ledger.Member) bool { return member.Name == name })
		if author >= 0 && received.RequestBlockAction(uint32(author), action) && (action != inbox.ActionPurge || received.IsReadable()) {
			return nil
		}
		return errors.Join(fmt.Errorf("the node is still applying the change for %s, at block %d; repeat the request", name, h.store.Tip().Height), received.GetProgress().Err)
	})
	if err != nil {
		return err
	}
	return h.listBlockedSenders(r)
}

// describeBlockedSenders returns an omission for each sender whose refused blocks overlap the search from minHeight on.
func (search recordSearch) describeBlockedSenders(minHeight uint64) (omissions []client.Omission) {
	received, query := search.view.node.Received(), search.query
	senders := received.GetBlockedSenders()
	for _, author := range slices.Sorted(maps.Keys(senders)) {
		var blocks archive.Gap
		for _, refused := range senders[author].Ranges {
			if since, until := refused.GetTimes(received.GetTimeline()); refused.LastHeight >= minHeight && (until.IsZero() || !until.Before(query.Since)) && (query.Until.IsZero() || !query.Until.Before(since)) {
				blocks.Extend(refused)
			}
		}
		name := senders[author].Name
		if blocks.LastHeight == 0 || !search.maySelectAuthor(name) {
			continue
		}
		omission := client.Omission{Kind: client.OmissionBlockedSender, FirstHeight: blocks.FirstHeight}
		omission.Detail = fmt.Sprintf("This member has blocked %s, and keeps none of its records from block %d on.", name, blocks.FirstHeight)
		if blocks.LastHeight < math.MaxUint64 {
			omission.LastHeight = blocks.LastHeight
			omission.Detail = fmt.Sprintf("This member had blocked %s, and lacks its records of some or all of the blocks %d to %d.", name, blocks.FirstHeight, blocks.LastHeight)
		}
		omissions = append(omissions, omission)
	}
	return omissions
}

// maySelectAuthor reports whether the search's filter admits received records of the member name.
func (search recordSearch) maySelectAuthor(name string) bool {
	return search.query.Author == name || search.counterparty == name || search.query.Author+search.counterparty == ""
}
