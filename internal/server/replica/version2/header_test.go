package version2

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The expected digest comes from the same random chains with the rules of release b02b658.
func TestHeadersMatchTheEarlierRelease(t *testing.T) {
	const chainCount, chainLength, retainedCount = 50, 400, 256
	p, random, digest := ledger.DefaultParameters(), rand.New(rand.NewPCG(1, 2)), sha256.New()
	for range chainCount {
		var headers []ledger.Header
		c := Candidate{}
		for height := range uint64(chainLength) {
			c.Round, c.Table, c.Load = c.Round+1, ledger.TableDecoded, loadNormal
			if random.IntN(6) == 0 {
				c.Round += random.Uint64N(12)
			}
			if random.IntN(12) == 0 {
				c.Table = ledger.TableState(random.IntN(int(ledger.TableAbsent) + 1))
			}
			if random.IntN(20) == 0 {
				c.Load = uint8(random.IntN(loadNormal + 2))
			}
			header := ledger.Header{Height: height + 1, Round: c.Round, Table: c.Table}
			c.CompleteHeader(&header, p, p, headers[max(0, len(headers)-retainedCount):])
			headers = append(headers, header)
			_, _ = fmt.Fprintln(digest, header.StrideShift, header.GetRate())
		}
	}
	testutil.RequireEqual(t, "digest of the strides and rates", fmt.Sprintf("%x", digest.Sum(nil)[:8]), "d3e25178bed21a09")
}
