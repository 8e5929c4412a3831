package leakcheck

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
)

func FuzzDecodePacket(f *testing.F) {
	header, _ := hex.DecodeString("4500003200004000400600007f0001017f000001" + "c0002710000000070000000950180200" + "00000000")
	flow := Flow{netip.MustParseAddrPort("127.0.1.1:49152"), netip.MustParseAddrPort("127.0.0.1:10000"), false}
	expected := Packet{Flow: flow, Sequence: 7, Acknowledgment: 9, Size: 10, Window: 512, Flags: 0x18, IsUpload: true}
	if packet, isValid := decodePacket(header, true); !isValid || packet != expected {
		f.Fatalf("packet is %+v, expected %+v", packet, expected)
	}
	datagram, _ := hex.DecodeString("4500003200004000401100007f0001017f000001" + "c0002710001e0000")
	flow.IsUDP = true
	if packet, isValid := decodePacket(datagram, true); !isValid || packet != (Packet{Flow: flow, Size: 22, IsUpload: true}) {
		f.Fatalf("packet is %+v, expected 22 bytes of %v", packet, flow)
	}
	f.Add(datagram)
	f.Add(header)
	f.Fuzz(func(t *testing.T, data []byte) {
		upload, _ := decodePacket(data, true)
		if download, isValid := decodePacket(data, false); isValid && download.Server != upload.Client {
			t.Errorf("the flows %v and %v are not reversed", upload.Flow, download.Flow)
		}
	})
}

func TestCaptureRecordsSelectedPortOnce(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			var servers []netip.AddrPort
			for range 2 {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					t.Skip(err)
				}
				defer listener.Close()
				servers = append(servers, netip.MustParseAddrPort(listener.Addr().String()))
			}
			capture, err := StartCapture("lo", []uint16{servers[1].Port()}, func(Flow) bool { return true })
			if errors.Is(err, ErrCaptureUnavailable) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			defer capture.Close()
			for _, server := range servers {
				connection, err := net.Dial("tcp", server.String())
				if err != nil {
					t.Fatal(err)
				}
				defer connection.Close()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var directions []bool
			err = devnet.WaitUntil(ctx, func() bool {
				packets, err := capture.TakePackets()
				for _, packet := range packets {
					if directions = append(directions, packet.IsUpload); packet.Server != servers[1] || packet.Time == 0 {
						t.Errorf("packet is %+v, expected server %v and a timestamp", packet, servers[1])
					}
				}
				return err != nil || len(directions) >= 3
			})
			if !slices.Equal(directions, []bool{true, false, true}) {
				t.Errorf("IsUpload is %v with error %v, expected a three-way handshake", directions, err)
			}
		})
	}
}

func TestExtractSamples(t *testing.T) {
	first, second := Flow{Server: netip.MustParseAddrPort("127.0.0.1:1")}, Flow{Server: netip.MustParseAddrPort("127.0.0.1:2")}
	samples := ExtractSamples([]Packet{
		{Flow: first, Time: 1e6, IsUpload: true, Sequence: 1<<32 - 50, Size: 100, Window: 10},
		{Flow: second, Time: 1.3e6, IsUpload: true, Size: 100, Window: 10},
		{Flow: first, Time: 9e6, IsUpload: true, Sequence: 0, Size: 50, Window: 10},
		{Flow: first, Time: 250e6, Size: 70},
		{Flow: first, Time: 250.02e6, IsUpload: true, Acknowledgment: 70, Window: 6},
		{Flow: first, Time: 253e6, IsUpload: true, Acknowledgment: 70, Window: 10},
		{Flow: second, Time: 1600e6, Flags: flagFIN},
		{Flow: second, Time: 1602e6, IsUpload: true, Flags: flagFIN},
		{Flow: second, Time: 1700e6, IsUpload: true, Flags: flagSYN},
	}, map[netip.AddrPort]uint8{second.Server: 1}, Schedule{time.Unix(0, 0), time.Second, 2})
	for round, expected := range []map[Feature]float64{
		{UploadBytes: 200, Retransmissions: 1, DownloadBytes: 70, SendOffset: 1000, FirstSendGap: 300, FirstEarlyGap: 300, SecondSendGap: missing, MaxACKDelay: 20, WindowUpdateDelay: 3000, MaxWindowDecrease: 4},
		{UploadBytes: 0, SendOffset: missing, CloseDelay: 2000, DialCount: 1, DialOffset: 700_000},
	} {
		for feature, value := range expected {
			if samples[round][feature] != value {
				t.Errorf("%v of round %d is %v, expected %v", feature, round, samples[round][feature], value)
			}
		}
	}
}
