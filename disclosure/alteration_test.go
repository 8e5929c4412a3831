package disclosure_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func parseTree(data []byte) (tree any) {
	must.Succeed(json.Unmarshal(data, &tree))
	return tree
}

// visitAlterations calls visit with copies of the JSON value node in which one value is changed,
// or one field or element is removed, added or moved.
func visitAlterations(path string, node any, visit func(path string, altered any)) {
	switch value := node.(type) {
	case bool:
		visit(path, !value)
	case float64:
		visit(path, value+1)
	case string:
		text, index := []byte(value), len(value)/2
		text[index] = map[bool]byte{true: '1', false: '0'}[text[index] == '0']
		visit(path, string(text))
	case []any:
		for index, element := range value {
			elementPath := fmt.Sprintf("%s[%d]", path, index)
			visit(elementPath+" removed", slices.Delete(slices.Clone(value), index, index+1))
			visitAlterations(elementPath, element, func(path string, altered any) {
				visit(path, slices.Replace(slices.Clone(value), index, index+1, altered))
			})
		}
		if len(value) > 0 {
			visit(path+" extended", append(slices.Clone(value), value[len(value)-1]))
		}
		if rotated := slices.Concat(value[len(value)/2:], value[:len(value)/2]); len(value) > 1 && !reflect.DeepEqual(rotated, value) {
			visit(path+" rotated", rotated)
		}
	case map[string]any:
		setField := func(path, name string, field any) {
			altered := maps.Clone(value)
			altered[name] = field
			if field == nil {
				delete(altered, name)
			}
			visit(path, altered)
		}
		setField(path+" extended", "note", "approved")
		for name, field := range value {
			setField(path+"."+name+" removed", name, nil)
			visitAlterations(path+"."+name, field, func(path string, altered any) { setField(path, name, altered) })
		}
	}
}

func requireAlterationsRefused(t *testing.T, document []byte, verify func([]byte) error) {
	t.Helper()
	testutil.RequireSuccess(t, verify(must.Get(json.Marshal(parseTree(document)))))
	visitAlterations("", parseTree(document), func(path string, altered any) {
		if verify(must.Get(json.Marshal(altered))) == nil {
			t.Errorf("accepted the alteration %s", path)
		}
	})
}

func TestEveryAlterationOfDisclosureIsRefused(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	file := discloseSearch(t, s.received, "")
	verify := func(altered []byte) error {
		_, err := verifyFile(s.Genesis, altered)
		return err
	}
	requireAlterationsRefused(t, file, verify)
	for expected, altered := range map[string][]byte{
		"truncated":       file[:bytes.LastIndex(file, []byte(",\n"))],
		"does not end":    slices.Concat(file, file),
		"duplicate field": bytes.Replace(file, []byte(`"body":`), []byte(`"body":"eA==","body":`), 1),
		"unknown field":   bytes.Replace(file, []byte(`"body":`), []byte(`"body":"eA==","Body":`), 1),
		"no records":      formatFile(s, nil),
	} {
		testutil.RequireErrorContains(t, verify(altered), expected)
	}
}

func TestEveryAlterationOfRecordReceiptIsRefused(t *testing.T) {
	t.Parallel()
	l := inboxtest.NewLedger()
	l.Version1Height = 2
	single, pack := l.SealOldRecord(0, 1, l.GenerateBytes(1600)), l.SealMessage(0, 1, l.GenerateBytes(700), []byte("x"))
	l.AppendBlock(single.Entries[2], pack.Entries[1], single.Entries[0])
	l.AppendBlock(pack.Entries[0], single.Entries[1])
	for _, id := range []ledger.Hash{single.IDs[0], pack.IDs[1]} {
		requireAlterationsRefused(t, must.Get(json.Marshal(must.Get(l.ScanSent(t, 0, memfs.New(1)).GetReceipt(id)))), func(altered []byte) error {
			receipt, err := ledger.ParseReceipt(altered)
			if err != nil {
				return err
			}
			return receipt.Verify(l.Genesis)
		})
	}
}

func FuzzVerify(f *testing.F) {
	s := newScenario(f)
	f.Add(discloseSearch(f, s.received, ""))
	f.Fuzz(func(t *testing.T, file []byte) {
		records, _ := verifyFile(s.Genesis, file)
		for _, record := range records {
			if !slices.ContainsFunc(s.expected, func(expected disclosure.Record) bool { return reflect.DeepEqual(record, expected) }) {
				t.Fatalf("proved the false record %v", record)
			}
		}
	})
}
