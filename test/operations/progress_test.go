package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/test/internal/catchuptest"
)

var httpClient = &http.Client{Transport: catchuptest.Transport{Base: http.DefaultTransport}, Timeout: timeoutRounds * roundDuration}

// fetchText returns the body of a GET request, or an error unless its status is 200.
func (n *node) fetchText(path string) (string, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+n.httpAddress+path, nil)
	if err != nil {
		return "", err
	}
	if n.client != nil {
		request.Header.Set("Authorization", "Bearer "+n.token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return "", fmt.Errorf("%s: %w", n.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s of %s has status %d: %s", path, n.Name, response.StatusCode, body)
	}
	return string(body), err
}

// fetchStatus returns a server's status, or the height, round and hash of a member.
func (n *node) fetchStatus() (status admin.Status, err error) {
	text, err := n.fetchText("/v1/status")
	if err == nil {
		err = json.Unmarshal([]byte(text), &status)
	}
	return status, err
}

// checkReadiness fails unless the node has reached height and takes part in rounds.
func (d *deployment) checkReadiness(n *node, height uint64) error {
	if status, err := n.fetchStatus(); err != nil {
		return err
	} else if status.Height < height {
		return fmt.Errorf("%s has height %d, expected at least %d", n.Name, status.Height, height)
	}
	if n.client == nil {
		_, err := n.fetchText("/readyz")
		return err
	}
	health, err := n.client.GetHealth(d.Context())
	if err == nil && (!health.IsWritable || slices.ContainsFunc(health.Groups, func(g client.GroupHealth) bool { return !g.HasStandby })) {
		return fmt.Errorf("%s has is_writable = %t, groups %+v and alarms %v", n.Name, health.IsWritable, health.Groups, health.Alarms)
	}
	return err
}

// waitForAllNodes waits until every running node is ready, and a new block has
// exactly the running members as its participants.
func (d *deployment) waitForAllNodes() {
	d.Helper()
	height, memberCount := d.getHeight(), 0
	for _, n := range d.listRunningNodes() {
		d.waitUntil(func() error { return d.checkReadiness(n, height) })
		if n.client != nil {
			memberCount++
		}
	}
	d.waitForParticipants(memberCount)
}

func (d *deployment) waitForParticipants(expected int) {
	d.Helper()
	height := d.getHeight() + 1
	d.waitUntil(func() error {
		block, err := d.nodes[observerName].client.GetBlock(d.Context(), height)
		if err == nil && block.ParticipantCount != expected {
			height++
			return fmt.Errorf("block %d has %d participants, expected %d", block.Height, block.ParticipantCount, expected)
		}
		return err
	})
}

// getHeight returns the observer's height.
func (d *deployment) getHeight() uint64 { return d.waitForHeight(0) }

func (d *deployment) waitForHeight(minHeight uint64) (height uint64) {
	d.Helper()
	d.waitUntil(func() error {
		status, err := d.nodes[observerName].fetchStatus()
		if height = status.Height; err == nil && height < minHeight {
			return fmt.Errorf("%s has height %d, expected at least %d", observerName, height, minHeight)
		}
		return err
	})
	return height
}

// waitForLastBlock waits, once rounds have stopped, until the observer has every block of the named replicas.
func (d *deployment) waitForLastBlock(replicas ...string) {
	d.Helper()
	for _, name := range replicas {
		status, err := d.nodes[name].fetchStatus()
		d.requireSuccess(err)
		d.waitForHeight(status.Height)
	}
}

func (d *deployment) waitForBlocks(count uint64) {
	d.Helper()
	d.waitForHeight(d.getHeight() + count)
}

// waitForRounds waits for count whole rounds, with or without blocks.
func (d *deployment) waitForRounds(count float64) {
	d.waitForRoundSeries("meridian_member_round", count)
}

// waitForUsedRounds is waitForRounds without the rounds that a stride skips.
func (d *deployment) waitForUsedRounds(count float64) {
	d.waitForRoundSeries("meridian_member_sent_rounds_total", count)
}

func (d *deployment) waitForRoundSeries(series string, count float64) {
	d.Helper()
	getRound := func() float64 { return d.sumSeries(series, []string{observerName}) }
	lastRound := getRound() + count
	d.waitUntil(func() error {
		if round := getRound(); round <= lastRound {
			return fmt.Errorf("%s of %s is %v, expected more than %v", series, observerName, round, lastRound)
		}
		return nil
	})
}

func (d *deployment) getBlock(height uint64) client.Block {
	d.Helper()
	d.waitForHeight(height)
	block, err := d.nodes[observerName].client.GetBlock(d.Context(), height)
	d.requireSuccess(err)
	return block
}

// logVoidRounds reports the rounds without a block since firstHeight. A busy machine
// voids rounds too, so the count is not asserted.
func (d *deployment) logVoidRounds(operation string, firstHeight uint64) {
	d.Helper()
	first, last := d.getBlock(firstHeight), d.getBlock(d.getHeight())
	roundCount := last.Round - first.Round
	d.Logf("%d void rounds of %d: %s", roundCount-(last.Height-first.Height), roundCount, operation)
}
