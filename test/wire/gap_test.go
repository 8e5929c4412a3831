//go:build linux

package wire

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/tools/leakcheck"
)

// The disk of the member with source address 1 stalls for diskStall at block 100.
const diskStall = 5 * time.Second

var diskStallEdits = []testutil.Edit{
	testutil.ReplaceSource("internal/member/public/storage.go", "defer c.copyStoreState()", "stallDisk(next.tip.Height)\n$0"),
	testutil.AddSource("internal/member/public/injected_stall.go", `package public; import ("os"; "time")
		func stallDisk(height uint64) {
			if stall, _ := time.ParseDuration("`+diskStall.String()+`"); height == 100 && os.Getenv("`+sourceAddressVariable+`") == "`+getSourceAddress(1).String()+`" { time.Sleep(stall) }
		}`),
}

// measureDownload returns the bytes that member received, and the time from the first to the last hundredth of them.
func measureDownload(packets []leakcheck.Packet, member int) (totalSize int, duration time.Duration) {
	packets = slices.DeleteFunc(slices.Clone(packets), func(p leakcheck.Packet) bool { return p.IsUpload || p.Client.Addr() != getSourceAddress(member) })
	var offsets []int
	for _, packet := range packets {
		totalSize += int(packet.Size)
		offsets = append(offsets, totalSize)
	}
	first, _ := slices.BinarySearch(offsets, totalSize/100)
	last, _ := slices.BinarySearch(offsets, totalSize-totalSize/100)
	return totalSize, time.Duration(packets[last].Time - packets[first].Time)
}

func TestLongGapDoesNotShowADiskStall(t *testing.T) {
	testutil.SkipIfShort(t)
	executable, directory := prepareExecutable(t, diskStallEdits...), filepath.Join(t.TempDir(), "cluster")
	testutil.RunGo(t, "run", "../largeledger", "--dir", directory, "--members", "5", "--blocks", "2000", "--entries", "64000")
	cluster := must.Get(devnet.Open(directory, devnet.Options{Executable: executable}))
	for _, member := range cluster.Members {
		defer testutil.CheckNoCrash(t, member.LogFile)
	}
	defer cluster.Close()
	var ports []uint16
	for _, server := range cluster.Servers {
		ports = append(ports, netip.MustParseAddrPort(server.Addresses.Listen).Port())
		testutil.RequireSuccess(t, server.Start())
	}
	memberAddresses := netip.PrefixFrom(getSourceAddress(0), 24)
	capture := must.Get(leakcheck.StartCapture("lo", ports, func(flow leakcheck.Flow) bool { return memberAddresses.Contains(flow.Client.Addr()) }))
	defer capture.Close()
	// Two of five members make no new block, so nearly all of their download is the gap.
	for _, member := range cluster.Members[:2] {
		member.Environment = []string{sourceAddressVariable + "=" + getSourceAddress(member.Index).String()}
		testutil.RequireSuccess(t, os.RemoveAll(member.DataDirectory))
		testutil.RequireSuccess(t, member.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	for _, member := range cluster.Members[:2] {
		testutil.RequireSuccess(t, devnet.WaitUntil(ctx, func() bool {
			_, err := member.Client.GetBlock(ctx, 2000)
			return err == nil
		}))
	}
	packets := must.Get(capture.TakePackets())
	healthySize, healthyDuration := measureDownload(packets, 0)
	stalledSize, stalledDuration := measureDownload(packets, 1)
	t.Logf("the gap took %d bytes and %v, and with the stall %d bytes and %v", healthySize, healthyDuration, stalledSize, stalledDuration)
	if stalledDuration > healthyDuration+diskStall/4 || stalledSize > healthySize*5/4 {
		t.Errorf("the stall of %v shows in the download", diskStall)
	}
}
