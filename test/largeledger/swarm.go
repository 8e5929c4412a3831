package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// writeSwarmLedgers gives each swarm member the last block of the store at sourcePath. With
// an empty directory, each would fetch the whole chain.
func writeSwarmLedgers(cluster *devnet.Cluster, sourcePath string) error {
	directory, err := vfs.OpenDirectory(sourcePath)
	if err != nil {
		return err
	}
	defer directory.Close()
	source, err := store.OpenReadOnly(directory, cluster.Genesis)
	if err != nil || source.Tip().Height < 2 {
		return err
	}
	previous, previousErr := source.ReadBlock(source.Tip().Height - 1)
	last, lastErr := source.ReadBlock(source.Tip().Height)
	if err := errors.Join(previousErr, lastErr); err != nil {
		return err
	}
	options := store.Options{Genesis: cluster.Genesis, Checkpoint: &ledger.Checkpoint{Header: previous.Header, Certificate: previous.Certificate}}
	for _, members := range (devnet.MemberRange{First: cluster.Shape.MemberCount, Count: cluster.Shape.SwarmMemberCount}).Split(devnet.MaxSwarmSize) {
		for index := members.First; members.Contains(index) && err == nil; index++ {
			err = writeFirstBlock(filepath.Join(cluster.Directory, members.GetName(), fmt.Sprintf("member-%d", index), "ledger"), options, last, source.Tip())
		}
	}
	return err
}

func writeFirstBlock(path string, options store.Options, block *ledger.Block, tip ledger.Tip) error {
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	blocks, err := store.Open(directory, options)
	if err != nil {
		return err
	}
	return errors.Join(blocks.Append(block, tip), blocks.Close())
}
