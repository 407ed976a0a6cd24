package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const maxReasonLength = 600

// ErrStoreJoined means that an object store began to join during a flush, so it can lack the objects of that flush.
var ErrStoreJoined = errors.New("an object store has begun to join since the first upload")

// StoreState says what an object store holds.
type StoreState int

// The states of an object store.
const (
	// StoreSynchronized has every object of every root and snapshot, and receives every checkpoint.
	StoreSynchronized StoreState = iota
	// StoreJoining receives every new object, while the older ones are copied to it.
	StoreJoining
	// StoreAbsent receives nothing.
	StoreAbsent
)

func (s StoreState) String() string { return [...]string{"synchronized", "joining", "absent"}[s] }

// Store is the record of one object store.
type Store struct {
	// Name is the site in --object-store SITE=URL.
	Name  string
	State StoreState
	// JoinNumber is the StoreList.JoinCount with which it last began to join, or 0 for the cluster's first store.
	JoinNumber uint64
	// A joining store has all objects of the first CopiedRangeCount ranges. CopiedBytes were copied to it for those.
	CopiedRangeCount uint32
	CopiedBytes      uint64
	// Reason explains why an absent store has left or cannot join, or why a joining one cannot finish.
	Reason string
	// AwaitsCheckpoint is set from the end of a join until the next checkpoint. Until then, the head of the store can lack flushes whose records are freed.
	AwaitsCheckpoint bool
}

// HasJoinProgress reports whether a joining store is known to have received its membership object.
func (s Store) HasJoinProgress() bool { return s.CopiedRangeCount > 0 || s.CopiedBytes > 0 }

// StoreList has the object stores of a cluster in the order of their names. It is empty until a second one
// is added to the generation, which needs format version 5.
//
// Invariant: a list that is not empty has a synchronized store.
type StoreList struct {
	Revision  int64
	JoinCount uint64
	Stores    []Store
	// RetainsFlushes keeps the replicas from freeing flushed records, so that a restore can bring the store that left last up to date.
	// It is set when only one self-sufficient store remains, also by a restore, which empties Stores.
	// It exists from format version 6, and ends with a second such store or with EndFlushRetention.
	RetainsFlushes bool
	// RetentionCount is the number of times that a change of this list has set RetainsFlushes.
	RetentionCount uint64
	Unknown        UnknownFields
}

// FindStore returns false if no store has that name.
func (l StoreList) FindStore(name string) (_ Store, isFound bool) {
	index := slices.IndexFunc(l.Stores, func(store Store) bool { return store.Name == name })
	if index < 0 {
		return Store{}, false
	}
	return l.Stores[index], true
}

// Select returns the stores that have one of states.
func (l StoreList) Select(states ...StoreState) (selected []Store) {
	for _, store := range l.Stores {
		if slices.Contains(states, store.State) {
			selected = append(selected, store)
		}
	}
	return selected
}

// HasLeft reports whether the membership that store describes has ended. store may be from a later list than l.
func (l StoreList) HasLeft(store Store) bool {
	current, isFound := l.FindStore(store.Name)
	return l.JoinCount >= store.JoinNumber && (!isFound || current.State == StoreAbsent || current.JoinNumber != store.JoinNumber)
}

// IsSelfSufficient reports whether the cluster can continue with this store alone.
func (s Store) IsSelfSufficient() bool { return s.State == StoreSynchronized && !s.AwaitsCheckpoint }

// MayLeave reports whether another store than name is self-sufficient.
func (l StoreList) MayLeave(name string) bool {
	return slices.ContainsFunc(l.Stores, func(store Store) bool { return store.Name != name && store.IsSelfSufficient() })
}

// HasSecondCopy reports whether each flush is in two stores, or in one and in the journals.
func (l StoreList) HasSecondCopy() bool { return l.RetainsFlushes || l.countSelfSufficient() > 1 }

func (l StoreList) countSelfSufficient() (count int) {
	for _, store := range l.Stores {
		if store.IsSelfSufficient() {
			count++
		}
	}
	return count
}

// changeStores returns the step that stores the result of change, which may modify its argument.
func changeStores(change func(*StoreList) error) Decision {
	return func(state *State) ([]Step, error) {
		next := state.Stores
		next.Stores = slices.Clone(next.Stores)
		if err := change(&next); err != nil {
			return nil, err
		}
		if next.countSelfSufficient() > 1 || len(next.Stores) < 2 {
			next.RetainsFlushes = false
		} else if state.Stores.countSelfSufficient() > 1 {
			next.RetainsFlushes = state.Permits(FormatVersion6)
		}
		if next.RetainsFlushes && !state.Stores.RetainsFlushes {
			next.RetentionCount++
		}
		if slices.Equal(next.Stores, state.Stores.Stores) && next.RetainsFlushes == state.Stores.RetainsFlushes {
			return nil, nil
		}
		if !state.Permits(FormatVersion5) {
			return nil, fmt.Errorf("several object stores need format version %d, and the cluster has %d", FormatVersion5, state.FormatVersion)
		}
		slices.SortFunc(next.Stores, func(a, b Store) int { return cmp.Compare(a.Name, b.Name) })
		return []Step{{Stores: &next}}, nil
	}
}

// changeStore applies change to the store that has the name, the state and the join number of expected, if there is one.
func changeStore(expected Store, change func(*StoreList, *Store) error) Decision {
	return changeStores(func(list *StoreList) error {
		for index, store := range list.Stores {
			if store.Name == expected.Name && store.State == expected.State && store.JoinNumber == expected.JoinNumber {
				return change(list, &list.Stores[index])
			}
		}
		return nil
	})
}

// AddStore lists the store name as absent. If the list is empty, it also lists first, the store that the cluster has used so far.
func AddStore(name, first string) Decision {
	return changeStores(func(list *StoreList) error {
		if len(list.Stores) == 0 {
			list.Stores = []Store{{Name: first}}
		}
		if _, isFound := list.FindStore(name); !isFound {
			list.Stores = append(list.Stores, Store{Name: name, State: StoreAbsent, Reason: "it has not joined yet"})
		}
		return nil
	})
}

// RemoveStore removes an absent store from the list.
func RemoveStore(name string) Decision {
	return changeStores(func(list *StoreList) error {
		list.Stores = slices.DeleteFunc(list.Stores, func(store Store) bool { return store.Name == name && store.State == StoreAbsent })
		return nil
	})
}

// ExcludeStore makes a store absent, or replaces the reason of an absent one. It fails for the last synchronized store.
func ExcludeStore(expected Store, reason string) Decision {
	return changeStore(expected, func(list *StoreList, store *Store) error {
		if !list.MayLeave(store.Name) {
			return fmt.Errorf("object store %q is the last synchronized one", store.Name)
		}
		*store = Store{Name: store.Name, State: StoreAbsent, JoinNumber: store.JoinNumber, Reason: truncateReason(reason)}
		return nil
	})
}

// RecordStoreReason replaces the reason of a store, until its next change.
func RecordStoreReason(expected Store, reason string) Decision {
	return changeStore(expected, func(_ *StoreList, store *Store) error {
		store.Reason = truncateReason(reason)
		return nil
	})
}

func truncateReason(reason string) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", maxReasonLength, reason), "")
}

// BeginJoin makes an absent store joining. No flush that began earlier can then commit.
func BeginJoin(absent Store) Decision {
	return changeStore(absent, func(list *StoreList, store *Store) error {
		list.JoinCount++
		*store = Store{Name: store.Name, State: StoreJoining, JoinNumber: list.JoinCount}
		return nil
	})
}

// RecordJoinProgress stores the progress in joining, unless the stored one is further.
func RecordJoinProgress(joining Store) Decision {
	return changeStore(joining, func(_ *StoreList, store *Store) error {
		if joining.CopiedRangeCount >= store.CopiedRangeCount && joining.CopiedBytes >= store.CopiedBytes {
			*store = joining
		}
		return nil
	})
}

// CompleteJoin makes a store synchronized, unless it has left since joining was read.
func CompleteJoin(joining Store) Decision {
	return changeStore(joining, func(_ *StoreList, store *Store) error {
		*store = Store{Name: store.Name, JoinNumber: store.JoinNumber, AwaitsCheckpoint: true}
		return nil
	})
}

// RecordStoreCheckpoint clears Store.AwaitsCheckpoint. It must follow the checkpoint of a state that has the record synchronized.
func RecordStoreCheckpoint(synchronized Store) Decision {
	return changeStore(synchronized, func(_ *StoreList, store *Store) error {
		store.AwaitsCheckpoint = false
		return nil
	})
}

// EndFlushRetention lets the replicas free the flushes that only one store has.
func EndFlushRetention() Decision {
	return changeStores(func(list *StoreList) error {
		list.RetainsFlushes = false
		return nil
	})
}

// GetRetentionID identifies the present StoreList.RetainsFlushes among all of the cluster. It is empty if that is not set.
func (s *State) GetRetentionID() string {
	if !s.Stores.RetainsFlushes {
		return ""
	}
	return fmt.Sprintf("%016x-%016x-%016x", s.Generation, s.GenerationID, s.Stores.RetentionCount)
}

// EndFlushRetentionWithID is EndFlushRetention, but leaves any other retention than that of a result of State.GetRetentionID.
func EndFlushRetentionWithID(id string) Decision {
	return func(state *State) ([]Step, error) {
		if state.GetRetentionID() != id {
			return nil, nil
		}
		return EndFlushRetention()(state)
	}
}

// RequireJoinCount returns decide, restricted so that its steps commit only while StoreList.JoinCount is joinCount. The
// objects that were uploaded since the list had that count are then in every store that is not absent.
func RequireJoinCount(joinCount uint64, decide Decision) Decision {
	return func(state *State) ([]Step, error) {
		steps, err := decide(state)
		if len(steps) > 0 && state.Stores.JoinCount != joinCount {
			return nil, ErrStoreJoined
		}
		for index := range steps {
			steps[index].StoresGuard = &state.Stores
		}
		return steps, err
	}
}
