package configstore

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const storesKey = statePrefix + "object-stores"

// countStoreRecords returns 0 if a checkpoint of state omits storesKey, and otherwise 1.
func countStoreRecords(state *cluster.State) int {
	if len(state.Stores.Stores) > 0 || state.Stores.RetainsFlushes {
		return 1
	}
	return 0
}

func encodeStores(list *cluster.StoreList) string {
	record := &pb.StoreListRecord{JoinCount: list.JoinCount, RetainsFlushes: list.RetainsFlushes, RetentionCount: list.RetentionCount}
	for _, store := range list.Stores {
		record.Stores = append(record.Stores, &pb.StoreRecord{Name: store.Name, State: pb.StoreState(store.State), JoinNumber: store.JoinNumber,
			CopiedRangeCount: store.CopiedRangeCount, CopiedBytes: store.CopiedBytes, Reason: store.Reason, AwaitsCheckpoint: store.AwaitsCheckpoint})
	}
	return marshalMessage(record) + list.Unknown
}

func applyStores(state *cluster.State, entry *mvccpb.KeyValue) error {
	var record pb.StoreListRecord
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	list := cluster.StoreList{Revision: entry.ModRevision, JoinCount: record.JoinCount, RetainsFlushes: record.RetainsFlushes,
		RetentionCount: record.RetentionCount, Unknown: record.GetUnknownFields()}
	for _, store := range record.Stores {
		if _, isKnown := pb.StoreState_name[int32(store.State)]; !isKnown {
			return fmt.Errorf("object store %q has the unknown state %d", store.Name, store.State)
		}
		list.Stores = append(list.Stores, cluster.Store{Name: store.Name, State: cluster.StoreState(store.State), JoinNumber: store.JoinNumber,
			CopiedRangeCount: store.CopiedRangeCount, CopiedBytes: store.CopiedBytes, Reason: store.Reason, AwaitsCheckpoint: store.AwaitsCheckpoint})
	}
	state.Stores = list
	return nil
}
