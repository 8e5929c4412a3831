package subscription

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestRepetitionAfterRestartChangesNothing(t *testing.T) {
	disk := memfs.New(1)
	since := time.Date(2026, 3, 1, 8, 0, 0, 0, time.FixedZone("", 3600))
	settings := client.SubscriptionSettings{SubscriptionFilter: client.SubscriptionFilter{Text: "gate", Since: since}}
	store := NewStore(disk)
	must.Get(store.Put("erp", settings))
	must.Get(store.Acknowledge("erp", archive.Cursor{Height: 7}))
	must.Get(store.Acknowledge("erp", archive.Cursor{Height: 6, Index: 9}))
	testutil.RequireEqual(t, "cursor", must.Get(NewStore(disk).Put("erp", settings)).Cursor, "7-0")
}

func TestDamagedFileIsNeverRead(t *testing.T) {
	disk := memfs.New(1)
	must.Get(NewStore(disk).Put("erp", client.SubscriptionSettings{}))
	intact := must.Get(vfs.ReadFile(disk, datadir.SubscriptionsName))
	for offset := range intact {
		intact[offset] ^= 1
		testutil.RequireSuccess(t, vfs.WriteFile(disk, datadir.SubscriptionsName, intact))
		intact[offset] ^= 1
		if _, err := NewStore(disk).Put("other", client.SubscriptionSettings{}); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("offset %d: error is %v, expected ErrUnavailable", offset, err)
		}
	}
}

func TestSubscriptionCountIsLimited(t *testing.T) {
	store := NewStore(memfs.New(1))
	for index := range client.MaxSubscriptionCount {
		must.Get(store.Put(fmt.Sprint(index), client.SubscriptionSettings{}))
	}
	_, err := store.Put("surplus", client.SubscriptionSettings{})
	testutil.RequireErrorContains(t, err, "limit of 64")
	must.Get(store.Put("0", client.SubscriptionSettings{}))
}

// CheckWebhook opens no connection.
func TestOnlyLoopbackWebhooksPassByDefault(t *testing.T) {
	const secret = "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
	for url, isLoopback := range map[string]bool{
		"http://localhost:8080/hook": true, "https://127.0.0.2/": true, "http://[::1]:80": true,
		"http://erp.invalid/": false, "http://localhost.invalid/": false, "http://192.0.2.1/": false, "http://127.1/": false,
	} {
		testutil.RequireEqual(t, url, CheckWebhook(client.Webhook{URL: url, Secret: secret}, false) == nil, isLoopback)
		testutil.RequireSuccess(t, CheckWebhook(client.Webhook{URL: url, Secret: secret}, true))
	}
	for _, webhook := range []client.Webhook{
		{URL: "ftp://localhost/", Secret: secret}, {URL: "http://user:password@localhost/", Secret: secret}, {URL: "localhost:80", Secret: secret},
		{URL: "http://localhost/"}, {URL: "http://localhost/", Secret: "whsec_AAAA"}, {URL: "http://localhost/", Secret: secret[len(secretPrefix):]},
	} {
		if err := CheckWebhook(webhook, true); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v: error is %v, expected ErrInvalid", webhook, err)
		}
	}
}
