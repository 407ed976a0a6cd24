package node

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	formerNamesCallTimeout     = time.Minute
	featureCallTimeout         = 2 * time.Second
	maxConcurrentFormerListing = 16
)

var formerNamesBackoff = retry.Backoff{Initial: 20 * time.Millisecond, Max: 5 * time.Second}

// recordFormerNames stores the cluster's formernames.Record after the finalization of format version 5, if inc has the oldest open journal.
func (n *Node) recordFormerNames(inc *incarnation) {
	for failureCount := 1; ; failureCount++ {
		state, err := n.configStore.WaitUntil(inc.ctx, func(state *cluster.State) bool {
			phase := state.GetFormerNames().GetPhase()
			return phase > formernames.Listing || phase == formernames.Listing && state.IsOldestOpen(inc.journal.ID)
		})
		if err != nil || state.GetFormerNames() != formernames.InProgress {
			return
		}
		record, err := n.collectFormerNames(inc.ctx, state)
		if err == nil {
			_, err = n.configStore.Update(inc.ctx, cluster.SetFormerNames(record))
		}
		if err == nil {
			slog.Info("recorded the names with :: or @UUID that keep their IDs", "name_count", record.CountNames(),
				"supports_placement_keys", record.GetPhase() == formernames.Listed)
			return
		}
		slog.Warn("cannot list the stored names, so new names with :: or @UUID are refused; retrying", "error", err)
		if !formerNamesBackoff.Wait(inc.ctx, n.scheduler, failureCount) {
			return
		}
	}
}

// recordOwnStatusStreams adds the feature formernames.OwnStatusStreams when a write needs it. It follows recordFormerNames.
func (n *Node) recordOwnStatusStreams(inc *incarnation) {
	for n.scheduler.Select(task.Channels{inc.ownStatusRefused, inc.ctx.Done()}) == 0 {
		for failureCount := 1; ; failureCount++ {
			err := n.announceOwnStatusStreams(inc.ctx)
			if err == nil {
				slog.Info("a status stream has an ID of its own, so queries of streams without a status stream search all ranges")
				break
			}
			slog.Warn("cannot record that a status stream has an ID of its own; retrying", "error", err)
			if !formerNamesBackoff.Wait(inc.ctx, n.scheduler, failureCount) {
				return
			}
		}
	}
}

// announceOwnStatusStreams confirms the feature only after the owner of each range has it, because a reader with stale routes
// learns it from their replies. A later owner receives its ranges with a later state.
func (n *Node) announceOwnStatusStreams(ctx context.Context) error {
	state, err := n.configStore.Update(ctx, cluster.AddNameFeatures(formernames.OwnStatusStreams))
	if err != nil || state.GetFormerNames().MayHave(formernames.OwnStatusConfirmed) {
		return err
	}
	if err := n.SaveCheckpoint(ctx, state); err != nil { // A restore must keep the feature.
		return err
	}
	request := &pb.ListFormerNamesRequest{AwaitedFeatures: uint32(formernames.OwnStatusStreams)}
	if err := n.listOwnerNames(ctx, state, request, func(*pb.ListFormerNamesResponse) {}); err != nil {
		return err
	}
	_, err = n.configStore.Update(ctx, cluster.AddNameFeatures(formernames.OwnStatusConfirmed))
	return err
}

func (n *Node) collectFormerNames(ctx context.Context, state *cluster.State) (formernames.Record, error) {
	var fingerprints, misleadingFingerprints []uint64
	var features formernames.Features
	err := n.listOwnerNames(ctx, state, new(pb.ListFormerNamesRequest), func(response *pb.ListFormerNamesResponse) {
		fingerprints = append(fingerprints, response.Fingerprints...)
		misleadingFingerprints = append(misleadingFingerprints, response.MisleadingFingerprints...)
		features |= formernames.Features(response.Features)
	})
	return formernames.NewRecord(fingerprints, misleadingFingerprints, features), err
}

// listOwnerNames sends template to the owner of each range in state, and calls visit with one response at a time.
func (n *Node) listOwnerNames(ctx context.Context, state *cluster.State, template *pb.ListFormerNamesRequest, visit func(*pb.ListFormerNamesResponse)) error {
	timeout := formerNamesCallTimeout
	if template.AwaitedFeatures != 0 {
		timeout = featureCallTimeout
	}
	rangesByOwner := map[cluster.JournalID][]uint32{}
	for _, r := range state.Ranges {
		if r.Owner == 0 {
			return series.Errorf(series.CodeUnavailable, "range %d has no owner", r.Index)
		}
		rangesByOwner[r.Owner] = append(rangesByOwner[r.Owner], r.Index)
	}
	owners := slices.Sorted(maps.Keys(rangesByOwner))
	var mutex sync.Mutex
	return n.scheduler.ForEach(ctx, len(owners), maxConcurrentFormerListing, func(ctx context.Context, index int) error {
		for ranges := range slices.Chunk(rangesByOwner[owners[index]], pb.MaxQueryTargets) {
			callContext, cancel := n.scheduler.WithTimeout(ctx, timeout)
			request := &pb.ListFormerNamesRequest{Ranges: ranges, AwaitedFeatures: template.AwaitedFeatures, ListsOwnIds: template.ListsOwnIds,
				ListsUnlistedNames: template.ListsUnlistedNames, ProbedNames: template.ProbedNames, SettingsRevision: template.SettingsRevision,
				ListsTaggedStatusNames: template.ListsTaggedStatusNames}
			response, err := n.network.Node(state.Journals[owners[index]].Address).ListFormerNames(callContext, request)
			if cancel(); err != nil {
				return err
			}
			mutex.Lock()
			visit(response)
			mutex.Unlock()
		}
		return nil
	})
}

// ListFormerNames implements peer.Node.
func (n *Node) ListFormerNames(ctx context.Context, request *pb.ListFormerNamesRequest) (*pb.ListFormerNamesResponse, error) {
	if count := len(request.Ranges); count == 0 || count > pb.MaxQueryTargets {
		return nil, series.Errorf(series.CodeInvalid, "request has %d ranges, expected 1 to %d", count, pb.MaxQueryTargets)
	}
	if awaited := formernames.Features(request.AwaitedFeatures); awaited != 0 {
		_, err := n.configStore.WaitUntil(ctx, func(state *cluster.State) bool { return state.GetFormerNames().GetFeatures()&awaited == awaited })
		return new(pb.ListFormerNamesResponse), err
	}
	version := cluster.FormatVersion5
	if request.ListsOwnIds {
		version = cluster.FormatVersion6
	}
	// From this version on, the sequencer creates no stream that the listing must find. Those that it has accepted may not be committed yet.
	isCurrent := func(state *cluster.State) bool {
		return state.Permits(version) && state.Settings.Revision >= request.SettingsRevision
	}
	if _, err := n.configStore.WaitUntil(ctx, isCurrent); err != nil {
		return nil, err
	}
	inc, err := n.getIncarnation()
	if err != nil {
		return nil, err
	}
	if err := inc.sequencer.WaitForAcceptedWrites(ctx); err != nil {
		return nil, err
	}
	states, release, err := inc.views.Open(ctx, request.Ranges, nil)
	if err != nil {
		return nil, err
	}
	defer release()
	switch {
	case request.ListsOwnIds:
		return n.listOwnIDs(ctx, states)
	case request.ListsTaggedStatusNames:
		return n.listTaggedStatusNames(ctx, states)
	case request.ListsUnlistedNames:
		return n.listUnlistedNames(ctx, states)
	case len(request.ProbedNames) > 0:
		return n.listUsedNames(ctx, request, states)
	}
	response := new(pb.ListFormerNamesResponse)
	for _, state := range states {
		streams, err := n.listRestorableStreams(ctx, state, func(stream series.Stream) bool {
			return stream.HasOwnID() || formernames.FindFeatures(stream) != 0
		})
		if err != nil {
			return nil, err
		}
		for _, stream := range streams {
			response.Features |= uint32(formernames.FindFeatures(stream))
			isFormer, derivedID := formernames.IsFormer(stream), series.IDFromName(stream.Name)
			recordedID := formernames.DeriveRecordedID(stream.Name)
			if isFormer && len(response.Fingerprints) <= formernames.MaxNameCount {
				response.Fingerprints = append(response.Fingerprints, formernames.ComputeFingerprint(recordedID))
			}
			if isFormer && recordedID != derivedID && len(response.MisleadingFingerprints) < formernames.MaxNameCount {
				response.MisleadingFingerprints = append(response.MisleadingFingerprints, formernames.ComputeFingerprint(derivedID))
			}
		}
	}
	return response, nil
}
