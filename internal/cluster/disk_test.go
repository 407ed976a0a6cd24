package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeRegistration(member int, address string, storedDiskID, randomDiskID uint64) Registration {
	return Registration{ID: ReplicaID{"a", member}, GroupSize: 3, Address: address, StoredDiskID: storedDiskID, RandomDiskID: randomDiskID}
}

// register applies the one step of registration, and requires that no other remains.
func register(t *testing.T, state *State, registration Registration) *Replica {
	t.Helper()
	record := requireSteps(t, state, registration.Decide, 1)[0].Replica
	state.Replicas[record.ID] = record
	requireSteps(t, state, registration.Decide, 0)
	return record
}

// newGroupState returns a group whose member N has the disk N+1 at the address hostN.
func newGroupState(t *testing.T) *State {
	state := NewState(1, 1)
	for member := range 3 {
		record := register(t, state, makeRegistration(member, fmt.Sprint("host", member), 0, uint64(member+1)))
		require.False(t, record.Rebuilding)
	}
	require.True(t, state.IsGroupAvailable("a"))
	return state
}

func requireRefusal(t *testing.T, state *State, decide Decision, expected error) {
	t.Helper()
	_, err := decide(state)
	require.ErrorIs(t, err, expected)
}

func TestNewDiskIsRebuildingUntilThatDiskFinishes(t *testing.T) {
	state := newGroupState(t)
	record := register(t, state, makeRegistration(0, "new", 0, 10))
	require.True(t, record.Rebuilding)
	requireRefusal(t, state, FinishRebuild(record.ID, 1), ErrSuperseded)
	require.False(t, requireSteps(t, state, FinishRebuild(record.ID, 10), 1)[0].Replica.Rebuilding)
}

func TestRestartOnTheSameDiskChangesNothing(t *testing.T) {
	requireSteps(t, newGroupState(t), makeRegistration(0, "host0", 1, 10).Decide, 0)
}

func TestGroupCannotBeResized(t *testing.T) {
	_, err := Registration{ID: ReplicaID{"a", 3}, GroupSize: 5}.Decide(newGroupState(t))
	require.ErrorContains(t, err, "cannot be resized")
}

func TestSupersededDiskReturnsOnlyAtTheAddressOfItsSilentSuccessor(t *testing.T) {
	state := newGroupState(t)
	register(t, state, makeRegistration(0, "new", 0, 10))
	former := makeRegistration(0, "new", 1, 11)
	requireRefusal(t, state, former.Decide, ErrSuperseded)
	former.SilentDiskID, former.Address = 10, "host0"
	requireRefusal(t, state, former.Decide, ErrSuperseded)

	former.Address = "new"
	record := register(t, state, former)
	require.True(t, record.Rebuilding)
	require.EqualValues(t, 11, record.DiskID, "an ID is never used again")
}

func TestMovedDiskSupersedesTheCopyThatStaysBehind(t *testing.T) {
	state := newGroupState(t)
	moved := makeRegistration(0, "moved", 1, 10)
	moved.SilentDiskID = 1
	record := register(t, state, moved)
	require.False(t, record.Rebuilding)
	require.ErrorIs(t, state.CheckDisk(record.ID, 1), ErrSuperseded)
	requireRefusal(t, state, makeRegistration(0, "host0", 1, 11).Decide, ErrSuperseded)
	// The moved replica crashes before it has stored its new ID.
	requireSteps(t, state, makeRegistration(0, "moved", 1, 12).Decide, 0)
}

func TestCopyOfARunningDiskIsRebuilding(t *testing.T) {
	state := newGroupState(t)
	require.True(t, register(t, state, makeRegistration(0, "copy0", 1, 10)).Rebuilding)
	requireRefusal(t, state, makeRegistration(1, "copy1", 2, 11).Decide, ErrGroupRebuilding)
}

func TestRunningReplicaIsNotReplacedWhileAnotherIsRebuilding(t *testing.T) {
	state := newGroupState(t)
	first, second := makeRegistration(0, "new0", 0, 10), makeRegistration(1, "new1", 0, 11)
	guards := requireSteps(t, state, second.Decide, 1)[0].ReplicaGuards
	require.Contains(t, guards, state.Replicas[first.ID], "simultaneous replacements must conflict")
	register(t, state, first)
	requireRefusal(t, state, second.Decide, ErrGroupRebuilding)
	second.SilentDiskID = 2
	register(t, state, second)
}

func TestThreeOfSixRunningReplicasAreReplacedAtOnce(t *testing.T) {
	state := NewState(1, 1)
	makeMember := func(member int, address string, diskID uint64) Registration {
		registration := makeRegistration(member, fmt.Sprint(address, member), 0, diskID+uint64(member))
		registration.GroupSize = 6
		return registration
	}
	for member := range 6 {
		register(t, state, makeMember(member, "host", 1))
	}
	for member := range 3 {
		require.True(t, register(t, state, makeMember(member, "new", 10)).Rebuilding)
	}
	requireRefusal(t, state, makeMember(3, "new", 10).Decide, ErrGroupRebuilding)
}
