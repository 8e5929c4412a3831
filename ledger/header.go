package ledger

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
)

// HeaderVersion is the format version of new headers.
const HeaderVersion = 3

// HeaderSize is the size of a header's binary encoding in bytes, in every version.
const HeaderSize = 192

// Header is the part of a block that replicas sign.
type Header struct {
	Height uint64 `json:"height"`
	Round  uint64 `json:"round"`
	// PreviousHash is the previous header's hash, or the ledger ID at height 1.
	PreviousHash     Hash   `json:"previous_hash"`
	EntriesRoot      Hash   `json:"entries_root"`
	EntryCount       uint32 `json:"entry_count"`
	ParticipantCount uint32 `json:"participant_count"`
	// Admission is stored only in version 1. In later versions it follows from Rate.
	Admission Admission `json:"admission"`
	Proposer  ServerID  `json:"proposer"`
	// ConfigurationHash identifies the configuration that certifies this block.
	ConfigurationHash Hash `json:"configuration_hash"`
	// NextConfigurationHash identifies the configuration of the next height. It
	// differs from ConfigurationHash if and only if ChangeHash is not zero.
	NextConfigurationHash Hash `json:"next_configuration_hash"`
	ChangeHash            Hash `json:"change_hash"`

	// IsVersion1 selects the first format, in which the remaining fields are zero.
	IsVersion1 bool `json:"-"`
	// Rate is the number of writes admitted per member in later rounds, in units of
	// 1/RateOne. Use GetRate and SetRate.
	Rate  uint32     `json:"-"`
	Table TableState `json:"-"`

	// IsVersion2 selects the second format, which has StrideShift instead of the fields below that.
	IsVersion2 bool `json:"-"`
	// StrideShift reduced the load: only one round in 1<<StrideShift was used.
	StrideShift uint8 `json:"-"`

	// Gap is the least mean distance between the rounds that this header adds to NamedRounds.
	Gap Gap `json:"-"`
	// NamedRounds has bit i set if round Round+1+i is used.
	NamedRounds uint32 `json:"-"`
}

// GetVersion returns the format version of h.
func (h Header) GetVersion() int {
	switch {
	case h.IsVersion1:
		return 1
	case h.IsVersion2:
		return 2
	}
	return HeaderVersion
}

// GetRate returns Rate, or the equivalent of Admission if Rate is zero.
func (h Header) GetRate() uint32 {
	return cmp.Or(h.Rate, uint32(h.Admission.Allowance)*h.Admission.Probability)
}

// SetRate sets Rate and the Admission that follows from it.
func (h *Header) SetRate(rate uint32) { h.Rate, h.Admission = rate, NewAdmission(rate) }

// validate refuses values that are out of range or that the hash does not cover.
func (h *Header) validate() error {
	version := h.GetVersion()
	if version != 2 && (h.IsVersion2 || h.StrideShift != 0) || version < 3 && (h.Gap != 0 || h.NamedRounds != 0) {
		return fmt.Errorf("header of version %d has stride_shift %d, gap %s and named_rounds %d, of which its format lacks one", version, h.StrideShift, h.Gap, h.NamedRounds)
	}
	if version == 1 {
		if h.Rate != 0 || h.Table != TableDecoded {
			return fmt.Errorf("header of version 1 has rate %d and table %s, expected none", h.Rate, h.Table)
		}
		return nil
	}
	if expected := NewAdmission(h.GetRate()); h.Admission != expected {
		return fmt.Errorf("admission is %+v, expected %+v for rate %d", h.Admission, expected, h.GetRate())
	}
	var countErr error
	maxTable := TableAbsent
	if version == 3 {
		maxTable = TableMuted
		countErr = cmp.Or(checkRange("entry_count", int64(h.EntryCount), 0, math.MaxUint16), checkRange("participant_count", int64(h.ParticipantCount), 0, maxUint24))
	}
	return cmp.Or(
		countErr,
		checkRange("rate", int64(h.GetRate()), 0, MaxRate),
		checkRange("table", int(h.Table), 0, int(maxTable)),
		checkRange("stride_shift", int(h.StrideShift), 0, MaxStrideShift),
		checkRange("gap_half_rounds", int(h.Gap), 0, int(MaxGap)),
	)
}

// Hash returns the block hash.
func (h Header) Hash() Hash {
	var buffer [HeaderSize]byte
	return ComputeHash("header", appendHeader(buffer[:0], &h))
}

// HasChange reports whether the block changes the configuration.
func (h Header) HasChange() bool { return h.ChangeHash != Hash{} }

// AppendBinary implements [encoding.BinaryAppender]. It never fails.
func (h Header) AppendBinary(buffer []byte) ([]byte, error) { return appendHeader(buffer, &h), nil }

// MarshalBinary implements [encoding.BinaryMarshaler]. It never fails.
func (h Header) MarshalBinary() ([]byte, error) { return h.AppendBinary(make([]byte, 0, HeaderSize)) }

// UnmarshalBinary implements [encoding.BinaryUnmarshaler].
func (h *Header) UnmarshalBinary(data []byte) error {
	d := &decoder{input: data}
	return finishDecoding(d, "header", h, d.readHeader())
}

const maxUint24 = 1<<24 - 1

func appendHeader(buffer []byte, h *Header) []byte {
	buffer = append(buffer, uint8(h.GetVersion()))
	buffer = binary.BigEndian.AppendUint64(buffer, h.Height)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Round)
	buffer = append(buffer, h.PreviousHash[:]...)
	buffer = append(buffer, h.EntriesRoot[:]...)
	buffer = appendRoundState(buffer, h)
	buffer = append(buffer, h.Proposer.Group, h.Proposer.Index)
	buffer = append(buffer, h.ConfigurationHash[:]...)
	buffer = append(buffer, h.NextConfigurationHash[:]...)
	return append(buffer, h.ChangeHash[:]...)
}

// appendRoundState appends the 13 bytes whose layout depends on the version.
func appendRoundState(buffer []byte, h *Header) []byte {
	order := binary.BigEndian
	if h.GetVersion() == 3 {
		buffer = order.AppendUint16(buffer, uint16(h.EntryCount))
		buffer = order.AppendUint32(buffer, h.ParticipantCount<<8|uint32(h.Gap)<<4|uint32(h.Table))
		buffer = order.AppendUint16(append(buffer, uint8(h.GetRate()>>16)), uint16(h.GetRate()))
		return order.AppendUint32(buffer, h.NamedRounds)
	}
	buffer = order.AppendUint32(order.AppendUint32(buffer, h.EntryCount), h.ParticipantCount)
	if h.IsVersion1 {
		return order.AppendUint32(append(buffer, h.Admission.Allowance), h.Admission.Probability)
	}
	return order.AppendUint32(append(buffer, h.StrideShift<<4|uint8(h.Table)), h.GetRate())
}

func (d *decoder) readRoundState(h *Header) {
	if h.GetVersion() == 3 {
		h.EntryCount = uint32(d.readUint16())
		packed := d.readUint32()
		h.ParticipantCount, h.Gap, h.Table = packed>>8, Gap(packed>>4&0x0f), TableState(packed&0x0f)
		h.SetRate(uint32(d.readUint8())<<16 | uint32(d.readUint16()))
		h.NamedRounds = d.readUint32()
		return
	}
	h.EntryCount, h.ParticipantCount = d.readUint32(), d.readUint32()
	first, rest := d.readUint8(), d.readUint32()
	if h.IsVersion1 {
		h.Admission = Admission{Allowance: first, Probability: rest}
		return
	}
	h.StrideShift, h.Table = first>>4, TableState(first&0x0f)
	h.SetRate(rest)
}

func (d *decoder) readHeader() Header {
	version := d.readVersion(HeaderVersion)
	h := Header{
		IsVersion1: version == 1, IsVersion2: version == 2,
		Height: d.readUint64(), Round: d.readUint64(), PreviousHash: d.readHash(), EntriesRoot: d.readHash(),
	}
	d.readRoundState(&h)
	h.Proposer = d.readServerID()
	h.ConfigurationHash, h.NextConfigurationHash, h.ChangeHash = d.readHash(), d.readHash(), d.readHash()
	if err := h.validate(); err != nil {
		d.setError("%w", err)
	}
	return h
}

// commonHeaderJSON is the JSON form of the fields that all versions have.
type commonHeaderJSON Header

// headerJSON has exactly the pointers of its version, and so none in version 1.
type headerJSON struct {
	Version *int `json:"version,omitempty"`
	commonHeaderJSON
	Rate        *uint32     `json:"rate,omitempty"`
	Table       *TableState `json:"table,omitempty"`
	StrideShift *uint8      `json:"stride_shift,omitempty"`
	Gap         *Gap        `json:"gap_half_rounds,omitempty"`
	NamedRounds *uint32     `json:"named_rounds,omitempty"`
}

// MarshalJSON implements [json.Marshaler].
func (h Header) MarshalJSON() ([]byte, error) {
	if h.IsVersion1 {
		return json.Marshal(commonHeaderJSON(h))
	}
	h.SetRate(h.GetRate())
	form := headerJSON{Version: new(h.GetVersion()), commonHeaderJSON: commonHeaderJSON(h), Rate: &h.Rate, Table: &h.Table}
	if h.IsVersion2 {
		form.StrideShift = &h.StrideShift
	} else {
		form.Gap, form.NamedRounds = &h.Gap, &h.NamedRounds
	}
	return json.Marshal(form)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (h *Header) UnmarshalJSON(data []byte) error {
	var form headerJSON
	if err := decodeObject(data, &form); err != nil {
		return err
	}
	header, hasRate := Header(form.commonHeaderJSON), form.Version != nil && form.Rate != nil && form.Table != nil
	switch {
	case form == headerJSON{commonHeaderJSON: form.commonHeaderJSON}:
		header.IsVersion1 = true
	case hasRate && *form.Version == 2 && form.StrideShift != nil && form.Gap == nil && form.NamedRounds == nil:
		header.IsVersion2, header.StrideShift = true, *form.StrideShift
	case hasRate && *form.Version == 3 && form.StrideShift == nil && form.Gap != nil && form.NamedRounds != nil:
		header.Gap, header.NamedRounds = *form.Gap, *form.NamedRounds
	default:
		return errors.New("header must have version 2 with rate, table and stride_shift, version 3 with rate, table, gap_half_rounds and named_rounds, or none of these fields")
	}
	if hasRate {
		if header.Rate, header.Table = *form.Rate, *form.Table; header.Rate != header.GetRate() {
			return fmt.Errorf("header has rate 0, which contradicts admission %+v", header.Admission)
		}
	}
	if err := header.validate(); err != nil {
		return err
	}
	*h = header
	return nil
}

func (d *decoder) readHash() (h Hash) {
	d.readArray(h[:])
	return h
}
