package checkpoint

import (
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

func newTestState(revision int64) *cluster.State {
	state, replica := cluster.NewState(7, 2), cluster.ReplicaID{Group: "a"}
	state.Revision, state.Generation, state.Settings.Retention = revision, 1, time.Hour
	state.Journals[5] = &cluster.Journal{ID: 5, Node: "n", Group: "a"}
	state.Replicas[replica] = &cluster.Replica{ID: replica, GroupSize: 1, DiskID: 3}
	state.Ranges[1] = state.Ranges[1].Transfer(5, 0).Advance([]byte("root"), 4).Transfer(5, 9)
	state.FormatVersion = cluster.FormatVersion1
	return state
}

func TestSaveKeepsTheNewestAndFailsAfterAFence(t *testing.T) {
	objects := memory.New()
	// The last is the save of a collector that was paused.
	for _, revision := range []int64{10, 30, 20} {
		if err := Save(t.Context(), objects, newTestState(revision)); err != nil {
			t.Fatal(err)
		}
	}
	entries, err := List(t.Context(), objects)
	if err != nil || len(entries) != 2 {
		t.Fatalf("List returned %v and %v, expected the revisions 20 and 30", entries, err)
	}
	if actual, err := Read(t.Context(), objects, entries[1]); err != nil || !reflect.DeepEqual(actual, newTestState(30)) {
		t.Fatalf("Read returned %+v and %v, expected %+v", actual, err, newTestState(30))
	}
	if err := Fence(t.Context(), objects, 7, 2); err != nil {
		t.Fatal(err)
	}
	if err := Save(t.Context(), objects, newTestState(40)); err == nil {
		t.Fatal("Save of generation 1 succeeded after the fence of generation 2")
	}
}

func TestVersion1IsReadAndEveryDamagedByteIsDetected(t *testing.T) {
	fixture, _ := hex.DecodeString("011e0507636c75737465720f0801110700000000000000180220010873657474696e6773070880c0e285e368186a6f75726e616c2f3030303030303030303030303030303506" +
		"0a016e1a01610b7265706c6963612f612f300e0a016118012903000000000000000772616e67652f312408021105000000000000001a04726f6f7420012804320d09050000000000000010011809eccb3d97")
	if actual, err := configstore.DecodeCheckpoint(fixture); err != nil || !reflect.DeepEqual(actual, newTestState(30)) {
		t.Fatalf("DecodeCheckpoint returned %+v and %v, expected the state that encodes as %x", actual, err, configstore.EncodeCheckpoint(newTestState(30)))
	}
	for offset := range fixture {
		fixture[offset] ^= 1
		if _, err := configstore.DecodeCheckpoint(fixture); err == nil {
			t.Errorf("damage at offset %d was not detected", offset)
		}
		fixture[offset] ^= 1
	}
}

func TestSaveKeepsTheCheckpointOfAnEarlierGeneration(t *testing.T) {
	objects, restored := memory.New(), newTestState(5)
	restored.Generation++
	require.NoError(t, Save(t.Context(), objects, newTestState(10)))
	require.NoError(t, Fence(t.Context(), objects, restored.ClusterID, restored.Generation))
	require.NoError(t, Save(t.Context(), objects, restored))
	entries, err := List(t.Context(), objects)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, formatName(newTestState(10)), entries[0].Name)
	newest, _ := FindNewest(entries)
	require.Equal(t, formatName(restored), newest.Name)
}
