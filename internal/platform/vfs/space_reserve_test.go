package vfs_test

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestBulkFilesLeaveHalfOfTheSpaceReserveToOthers(t *testing.T) {
	const reserveBytes = 1024
	disk, isNeeded := memfs.New(), true
	plain, err := disk.Open()
	require.NoError(t, err)
	config := vfs.SpaceReserveConfig{
		SizeBytes: reserveBytes, Mutex: new(sync.Mutex), IsNeeded: func() bool { return isNeeded },
		IsBulkFile: func(name string) bool { return strings.HasPrefix(name, "bulk") },
	}
	_, err = vfs.AddSpaceReserve(plain, config).FreeBytes()
	require.NoError(t, err)
	disk.SetCapacity(disk.UsedBytes())

	directory := vfs.AddSpaceReserve(plain, config) // As after a restart.
	require.ErrorIs(t, vfs.Publish(directory, "bulk", make([]byte, reserveBytes/2+1)), vfs.ErrDiskFull)
	require.NoError(t, vfs.Publish(directory, "bulk", make([]byte, reserveBytes/2)))
	for range 5 {
		require.NoError(t, vfs.Publish(directory, "metadata", make([]byte, reserveBytes/4)))
		disk.SetCapacity(disk.UsedBytes())
		require.ErrorIs(t, vfs.Publish(directory, "bulk2", []byte{1}), vfs.ErrDiskFull)
	}
	names, err := directory.List()
	require.NoError(t, err)
	require.Equal(t, []string{"bulk", "metadata"}, names)

	isNeeded = false
	_, err = directory.FreeBytes()
	require.NoError(t, err)
	require.EqualValues(t, reserveBytes/4*3, disk.UsedBytes())
}

func TestSpaceReserveSurvivesAPowerLoss(t *testing.T) {
	const reserveBytes = 1024
	for seed := range uint64(10) {
		disk := memfs.New()
		plain, err := disk.Open()
		require.NoError(t, err)
		config := vfs.SpaceReserveConfig{SizeBytes: reserveBytes, Mutex: new(sync.Mutex), IsNeeded: func() bool { return true }}
		_, err = vfs.AddSpaceReserve(plain, config).FreeBytes()
		require.NoError(t, err)
		disk.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.EqualValues(t, reserveBytes, disk.UsedBytes(), "seed=%d", seed)
	}
}
