package storeset

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// unsynchronizedReadTimeout bounds what an absent store adds to a read that has failed.
const unsynchronizedReadTimeout = 2 * time.Second

var (
	flushObjectPattern = regexp.MustCompile(`^[0-9a-f]{16}/`)
	// immutablePattern matches the objects that are never replaced, so that a copy in any store is current.
	immutablePattern = regexp.MustCompile(`^(?:[0-9a-f]{16}/|snapshots/|` + strings.Join(UnreferencedPrefixes, "|") + `)`)

	errDamaged = errors.New("the bytes fail their check")
)

// read is one call of ReadAt.
type read struct {
	name           string
	offset         int64
	length         int
	isForCollector bool

	mutex sync.Mutex
	// outcomes has the error of each store that has returned.
	outcomes map[*Member]error
	// damaged is the result of a store whose outcome is errDamaged.
	damaged []byte
}

// ReadAt implements objectstore.Store. It reads from the nearest synchronized store, and from the next if that is
// slow, fails, lacks the object or fails objectstore.GetCheck. An object is missing or damaged only if it is in all of them.
func (s *Set) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	return s.readObject(ctx, &read{name: name, offset: offset, length: length})
}

func (s *Set) readObject(ctx context.Context, r *read) ([]byte, error) {
	if only := s.findOnlyMember(); only != nil {
		return only.ReadAt(ctx, r.name, r.offset, r.length)
	}
	stores := s.selectReadable(ctx, r.name)
	if isInChain(r.name) {
		stores = stores[len(stores)-1:] // As in callLastInChain.
	}
	members := s.orderByDistance(ctx, stores)
	if len(members) == 0 {
		return nil, storeFailure{stores[0].Name, ErrNotConfigured}
	}
	r.outcomes = map[*Member]error{}
	source, data := s.readHedged(ctx, r, members)
	if source != nil && source == members[0] {
		return data, nil
	}
	isRepairable := !r.isForCollector && !usesAllStores(ctx) && immutablePattern.MatchString(r.name)
	if source == nil && isRepairable && ctx.Err() == nil {
		source, data = s.readUnsynchronized(ctx, r)
	}
	if source == nil {
		return r.explainFailure(ctx, members)
	}
	for _, member := range members {
		if member == source {
			break
		}
		switch err := r.getOutcome(member); {
		case err == nil:
			member.latency.recordLoss(s.scheduler.Now())
		case isRepairable && needsRepair(err):
			if err := s.scheduleRepair(ctx, member, source, r, data); err != nil {
				return nil, err
			}
		}
	}
	return data, nil
}

// isDamage reports whether a store has answered, with another result than the requested bytes.
func isDamage(err error) bool { return errors.Is(err, errDamaged) || objectstore.IsAnswer(err) }

func needsRepair(err error) bool { return isDamage(err) || errors.Is(err, ErrUnreadable) }

// orderByDistance returns the members for stores, beginning with the one to read from.
func (s *Set) orderByDistance(ctx context.Context, stores []cluster.Store) (members []*Member) {
	now, verified := s.scheduler.Now(), getVerification(ctx)
	type rank struct {
		class int
		mean  time.Duration
	}
	const isVerified, isLocal, isRemote, isAvoided = 0, 1, 2, 3
	ranks := make(map[*Member]rank, len(stores))
	for _, store := range stores {
		member := s.FindMember(store.Name)
		if member == nil {
			continue
		}
		hasLosses, mean := member.latency.getRank(now)
		class := isRemote
		switch {
		case verified != nil && verified.member == member:
			class = isVerified
		case hasLosses:
			class = isAvoided
		case member.Name == s.site:
			class = isLocal
		}
		members, ranks[member] = append(members, member), rank{class, mean}
	}
	slices.SortStableFunc(members, func(a, b *Member) int {
		return cmp.Or(cmp.Compare(ranks[a].class, ranks[b].class), cmp.Compare(ranks[a].mean, ranks[b].mean))
	})
	return members
}

// readHedged returns the first intact result and its store, or nil after all of members have returned.
func (s *Set) readHedged(ctx context.Context, r *read, members []*Member) (source *Member, _ []byte) {
	if getVerification(ctx) != nil { // It must learn the answer of its own store.
		for _, member := range members {
			data, err := s.readMember(ctx, r, member)
			if err == nil {
				return member, data
			}
			if !needsRepair(err) {
				break
			}
		}
		return nil, nil
	}
	type result struct {
		source *Member
		data   []byte
	}
	hedge := retry.Hedge[result]{
		Scheduler: s.scheduler, MaxAttempts: len(members),
		GetDelay: func(index int) time.Duration { return members[index-1].latency.computeHedgeDelay(r.length) },
	}
	first, err := hedge.Run(ctx, func(ctx context.Context, index int) (result, error) {
		data, err := s.readMember(ctx, r, members[index])
		return result{members[index], data}, err
	})
	if err != nil {
		return nil, nil
	}
	return first.source, first.data
}

// readUnsynchronized is the last resort. A store that has left still has most of the history.
func (s *Set) readUnsynchronized(ctx context.Context, r *read) (source *Member, _ []byte) {
	if verified := getVerification(ctx); verified != nil && !isDamage(r.getOutcome(verified.member)) {
		return nil, nil
	}
	for _, member := range s.orderByDistance(ctx, s.SelectStores(cluster.StoreJoining, cluster.StoreAbsent)) {
		if isAvoided, _ := member.latency.getRank(s.scheduler.Now()); isAvoided {
			continue
		}
		readContext, cancel := s.scheduler.WithTimeout(ctx, unsynchronizedReadTimeout)
		data, err := s.readMember(readContext, r, member)
		cancel()
		if err == nil {
			return member, data
		}
	}
	return nil, nil
}

func (s *Set) readMember(ctx context.Context, r *read, member *Member) ([]byte, error) {
	startTime := s.scheduler.Now()
	data, err := member.ReadAt(ctx, r.name, r.offset, r.length)
	switch {
	case err == nil || objectstore.IsAnswer(err):
		member.latency.recordAnswer(s.scheduler.Since(startTime), r.length)
	case errors.Is(ctx.Err(), context.Canceled):
		return nil, err
	default:
		member.latency.recordLoss(s.scheduler.Now())
	}
	if isIntact := objectstore.GetCheck(ctx); err == nil && isIntact != nil && !isIntact(data) {
		err = errDamaged
	} else if r.isForCollector || getVerification(ctx) != nil {
		err = member.ClassifyFailure(ctx, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.outcomes[member] = err; errors.Is(err, errDamaged) {
		r.damaged = data
	}
	return data, err
}

// getOutcome returns nil for a store that has not returned.
func (r *read) getOutcome(member *Member) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.outcomes[member]
}

type garbageKey struct{}

// WithGarbageReads returns a context for reads of listed objects, which can be garbage that one store has already deleted.
// Such an object counts as missing although another store has an unreadable copy. One with UnreferencedPrefixes is never garbage.
func WithGarbageReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, garbageKey{}, true)
}

// isMissingIn requires the mutex.
func (r *read) isMissingIn(member *Member) bool {
	return errors.Is(r.outcomes[member], objectstore.ErrNotFound)
}

// explainFailure reports damage only if each of members has answered. One that has failed may have an intact copy.
func (r *read) explainFailure(ctx context.Context, members []*Member) ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var answer error
	for _, member := range members {
		err := r.outcomes[member]
		if r.isForCollector && errors.Is(err, ErrUnreadable) {
			err = objectstore.ErrOutOfRange // The collector keeps a damaged object, whereas a failure would end each of its cycles.
		}
		if errors.Is(err, ErrUnreadable) && ctx.Value(garbageKey{}) != nil && !isUnreferenced(r.name) && slices.ContainsFunc(members, r.isMissingIn) {
			continue
		}
		if !isDamage(err) {
			return nil, cmp.Or(err, context.Canceled)
		}
		if answer == nil || errors.Is(answer, objectstore.ErrNotFound) {
			answer = err
		}
	}
	if r.damaged != nil {
		return r.damaged, nil // The caller repeats the check.
	}
	return nil, answer
}
