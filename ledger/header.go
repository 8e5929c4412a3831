package ledger

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
)

// HeaderVersion is the format version of new headers.
const HeaderVersion = 2

// HeaderSize is the size of a header's binary encoding in bytes, in both versions.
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
	// Admission is stored only in version 1. In version 2 it follows from Rate.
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
	// StrideShift reduces the load: only one round in 1<<StrideShift is used.
	StrideShift uint8 `json:"-"`
}

// GetRate returns Rate, or the equivalent of Admission if Rate is zero.
func (h Header) GetRate() uint32 {
	return cmp.Or(h.Rate, uint32(h.Admission.Allowance)*h.Admission.Probability)
}

// SetRate sets Rate and the Admission that follows from it.
func (h *Header) SetRate(rate uint32) { h.Rate, h.Admission = rate, NewAdmission(rate) }

// validate refuses values that are out of range or that the hash does not cover.
func (h *Header) validate() error {
	if h.IsVersion1 {
		if h.Rate != 0 || h.Table != TableDecoded || h.StrideShift != 0 {
			return fmt.Errorf("header of version 1 has rate %d, table %s and stride_shift %d, expected none", h.Rate, h.Table, h.StrideShift)
		}
		return nil
	}
	if expected := NewAdmission(h.GetRate()); h.Admission != expected {
		return fmt.Errorf("admission is %+v, expected %+v for rate %d", h.Admission, expected, h.GetRate())
	}
	return cmp.Or(
		checkRange("rate", int64(h.GetRate()), 0, MaxRate),
		checkRange("table", int(h.Table), 0, int(TableAbsent)),
		checkRange("stride_shift", int(h.StrideShift), 0, MaxStrideShift),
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

func appendHeader(buffer []byte, h *Header) []byte {
	if h.IsVersion1 {
		buffer = append(buffer, 1)
	} else {
		buffer = append(buffer, HeaderVersion)
	}
	buffer = binary.BigEndian.AppendUint64(buffer, h.Height)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Round)
	buffer = append(buffer, h.PreviousHash[:]...)
	buffer = append(buffer, h.EntriesRoot[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, h.EntryCount)
	buffer = binary.BigEndian.AppendUint32(buffer, h.ParticipantCount)
	if h.IsVersion1 {
		buffer = binary.BigEndian.AppendUint32(append(buffer, h.Admission.Allowance), h.Admission.Probability)
	} else {
		buffer = binary.BigEndian.AppendUint32(append(buffer, h.StrideShift<<4|uint8(h.Table)), h.GetRate())
	}
	buffer = append(buffer, h.Proposer.Group, h.Proposer.Index)
	buffer = append(buffer, h.ConfigurationHash[:]...)
	buffer = append(buffer, h.NextConfigurationHash[:]...)
	return append(buffer, h.ChangeHash[:]...)
}

func (d *decoder) readHeader() Header {
	h := Header{
		IsVersion1:            d.readVersion(HeaderVersion) == 1,
		Height:                d.readUint64(),
		Round:                 d.readUint64(),
		PreviousHash:          d.readHash(),
		EntriesRoot:           d.readHash(),
		EntryCount:            d.readUint32(),
		ParticipantCount:      d.readUint32(),
		Admission:             Admission{Allowance: d.readUint8(), Probability: d.readUint32()},
		Proposer:              d.readServerID(),
		ConfigurationHash:     d.readHash(),
		NextConfigurationHash: d.readHash(),
		ChangeHash:            d.readHash(),
	}
	if !h.IsVersion1 {
		// Version 2 stores its fields in the five bytes of version 1's admission.
		h.StrideShift, h.Table = h.Admission.Allowance>>4, TableState(h.Admission.Allowance&0x0f)
		h.SetRate(h.Admission.Probability)
	}
	if err := h.validate(); err != nil {
		d.setError("%w", err)
	}
	return h
}

// commonHeaderJSON is the JSON form of the fields that both versions have.
type commonHeaderJSON Header

// headerJSON has either all of its pointers, or in version 1 none.
type headerJSON struct {
	Version *int `json:"version,omitempty"`
	commonHeaderJSON
	Rate        *uint32     `json:"rate,omitempty"`
	Table       *TableState `json:"table,omitempty"`
	StrideShift *uint8      `json:"stride_shift,omitempty"`
}

// MarshalJSON implements [json.Marshaler].
func (h Header) MarshalJSON() ([]byte, error) {
	if h.IsVersion1 {
		return json.Marshal(commonHeaderJSON(h))
	}
	h.SetRate(h.GetRate())
	return json.Marshal(headerJSON{new(HeaderVersion), commonHeaderJSON(h), &h.Rate, &h.Table, &h.StrideShift})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (h *Header) UnmarshalJSON(data []byte) error {
	var form headerJSON
	if err := decodeObject(data, &form); err != nil {
		return err
	}
	header := Header(form.commonHeaderJSON)
	switch {
	case form == headerJSON{commonHeaderJSON: form.commonHeaderJSON}:
		header.IsVersion1 = true
	case form.Version == nil || *form.Version != HeaderVersion || form.Rate == nil || form.Table == nil || form.StrideShift == nil:
		return fmt.Errorf("header must have version %d, rate, table and stride_shift, or none of these fields", HeaderVersion)
	default:
		header.Rate, header.Table, header.StrideShift = *form.Rate, *form.Table, *form.StrideShift
		if header.Rate != header.GetRate() {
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
