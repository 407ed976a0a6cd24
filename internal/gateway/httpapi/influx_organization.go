package httpapi

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/series"
)

const (
	organizationTag = "influx_org"
	// ownerReadTimeout applies to a request whose organization has recently written all of its streams. Telegraf waits for 5 s.
	ownerReadTimeout = 2 * time.Second
)

var organizationIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// organizationGuard keeps a request from writing to a stream of another InfluxDB organization. The names of streams
// omit the organization, and stored data depends on that, so a tag records it. Any node can change that tag, so each request reads it.
type organizationGuard struct {
	describeStreams func(context.Context, []series.StreamID) ([]*series.Stream, error)
	createStreams   func(context.Context, []series.Stream) error
	addTags         func(context.Context, []series.StreamID, map[string]string) error
	recentOwners    *ownerCache
	// organization is the parameter org, or else organizationID, which is the parameter orgID.
	organization, organizationID string
	// isBucketShared is set if another organization has recently sent a write for one of the buckets to this server.
	isBucketShared bool
	// unclaimed holds the streams that a concurrent request can still claim if their node has an earlier release:
	// those that had no organization, and those that only the write itself can create.
	unclaimed []series.Stream
	// isAtTagLimit holds the streams that are refused because they have no space for organizationTag.
	isAtTagLimit map[series.StreamID]bool
}

// claimStreams returns the runs that the request may write, and records the others in drops.
func (g *organizationGuard) claimStreams(ctx context.Context, runs []client.Run, drops *dropReport) (_ []client.Run, err error) {
	if g.organization == "" {
		return runs, nil
	}
	streams := make([]series.Stream, len(runs))
	for index, run := range runs {
		if len(run.Stream.Tags) < series.MaxTagCount {
			run.Stream.Tags[organizationTag] = g.organization
		}
		streams[index] = run.Stream
	}
	g.isBucketShared = g.recentOwners.recordBuckets(streams, g.organization, g.conflictsWith)
	g.isAtTagLimit = map[series.StreamID]bool{}
	isRefused := map[series.StreamID]bool{}
	admission.WaitForIO(ctx, func() { err = g.claimUnownedStreams(ctx, streams, isRefused) })
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(runs, func(run client.Run) bool {
		if isRefused[run.Stream.ID] {
			drops.droppedCount += len(run.Points.Times)
			drops.firstDropReason = cmp.Or(drops.firstDropReason, g.newConflictError(run.Stream).Message)
		}
		return isRefused[run.Stream.ID]
	}), nil
}

func (g *organizationGuard) newConflictError(stream series.Stream) *series.Error {
	if g.isAtTagLimit[stream.ID] {
		return series.Errorf(series.CodeInvalid, "stream %q has %d tags, so the tag %s cannot record org=%.64q; remove a tag, or omit org",
			stream.Name, series.MaxTagCount, organizationTag, g.organization)
	}
	return series.Errorf(series.CodeInvalid, "series %q belongs to another organization than org=%.64q; use another bucket, or change its tag %s",
		getSeriesPrefix(stream), g.organization, organizationTag)
}

// claimUnownedStreams reads the owners again after its creations, because only the first creation of a stream takes effect.
func (g *organizationGuard) claimUnownedStreams(ctx context.Context, streams []series.Stream, isRefused map[series.StreamID]bool) error {
	missing, untagged, err := g.checkOwners(ctx, streams, isRefused)
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		// A node of an earlier release refuses the creation as invalid.
		if err := g.createStreams(ctx, missing); err != nil && !series.HasCode(err, series.CodeInvalid) {
			return err
		}
		var createdByOthers []series.Stream
		if g.unclaimed, createdByOthers, err = g.checkOwners(ctx, missing, isRefused); err != nil {
			return err
		}
		untagged = append(untagged, createdByOthers...)
	}
	if len(untagged) == 0 {
		return nil
	}
	return g.claimUntaggedStreams(ctx, untagged, isRefused)
}

// claimUntaggedStreams reads the owners again after its claims, because a node of an earlier release lets a later claim replace them.
func (g *organizationGuard) claimUntaggedStreams(ctx context.Context, untagged []series.Stream, isRefused map[series.StreamID]bool) error {
	claim := series.Named("org")
	claim.Tags = map[string]string{organizationTag: g.organization}
	if err := claim.Validate(); err != nil {
		return series.AsError(err).WithPrefix("org")
	}
	if err := g.addTags(ctx, series.ListIDs(untagged), claim.Tags); err != nil {
		// A stream can have been deleted or tagged meanwhile, and a client discards a batch after such an error.
		return series.Errorf(series.CodeUnavailable, "set the tag %s: %v", organizationTag, err)
	}
	_, _, err := g.checkOwners(ctx, untagged, isRefused)
	g.unclaimed = append(g.unclaimed, slices.DeleteFunc(untagged, func(stream series.Stream) bool { return isRefused[stream.ID] })...)
	return err
}

// confirmNewStreams follows the write. It fails if a concurrent request of another organization has claimed one of g.unclaimed.
func (g *organizationGuard) confirmNewStreams(ctx context.Context) error {
	if len(g.unclaimed) == 0 {
		return nil
	}
	isRefused := map[series.StreamID]bool{}
	_, _, err := g.checkOwners(ctx, g.unclaimed, isRefused)
	if index := slices.IndexFunc(g.unclaimed, func(stream series.Stream) bool { return isRefused[stream.ID] }); index >= 0 {
		err = g.newConflictError(g.unclaimed[index])
	}
	if err != nil {
		failure := series.AsError(err).WithPrefix("after the write")
		failure.MayBeStored = true
		return failure
	}
	return nil
}

// checkOwners sets isRefused for the streams of other organizations, for new fields of series in which only those own one of streams, and for streams
// without space for the tag. It returns the other new streams, and the other stored ones that have no organization.
func (g *organizationGuard) checkOwners(
	ctx context.Context, streams []series.Stream, isRefused map[series.StreamID]bool,
) (missing, untagged []series.Stream, _ error) {
	ids, timeout := series.ListIDs(streams), writeTimeout
	if g.canWriteUnchecked(streams) {
		timeout = ownerReadTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stored, err := g.describeStreams(ctx, ids)
	if err != nil {
		if !g.canWriteUnchecked(streams) {
			return nil, nil, series.AsError(err).WithPrefix("read the tag %s", organizationTag)
		}
		for _, id := range ids {
			g.recentOwners.recordOwner(id, g.organization, true)
		}
		return nil, nil, nil
	}
	isForeignSeries, isOwnSeries := map[string]bool{}, map[string]bool{}
	for index, stream := range streams {
		isOwner := false
		switch tags := cmp.Or(stored[index], &streams[index]).Tags; {
		case tags[organizationTag] == "" && len(tags) >= series.MaxTagCount:
			isRefused[stream.ID], g.isAtTagLimit[stream.ID] = true, true
		case stored[index] == nil:
			missing = append(missing, stream)
		case g.conflictsWith(tags[organizationTag]):
			isRefused[stream.ID], isForeignSeries[getSeriesPrefix(stream)] = true, true
		case tags[organizationTag] == "":
			untagged = append(untagged, stream)
		default:
			isOwner, isOwnSeries[getSeriesPrefix(stream)] = true, true
		}
		g.recentOwners.recordOwner(stream.ID, g.organization, isOwner)
	}
	refuseForeignSeries := func(stream series.Stream) bool {
		isRefused[stream.ID] = isForeignSeries[getSeriesPrefix(stream)] && !isOwnSeries[getSeriesPrefix(stream)]
		return isRefused[stream.ID]
	}
	return slices.DeleteFunc(missing, refuseForeignSeries), slices.DeleteFunc(untagged, refuseForeignSeries), nil
}

// canWriteUnchecked reports whether the organization has recently written all of streams, and is the only one that is known to use their buckets.
func (g *organizationGuard) canWriteUnchecked(streams []series.Stream) bool {
	return !g.isBucketShared && g.recentOwners.ownsAll(g.organization, series.ListIDs(streams))
}

// conflictsWith compares a name only with a name, and an ID only with an ID, because one organization has both.
func (g *organizationGuard) conflictsWith(owner string) bool {
	if owner == "" || owner == g.organization || owner == g.organizationID {
		return false
	}
	return slices.ContainsFunc([]string{g.organization, g.organizationID}, func(requested string) bool {
		return requested != "" && organizationIDPattern.MatchString(requested) == organizationIDPattern.MatchString(owner)
	})
}

func getSeriesPrefix(stream series.Stream) string {
	return stream.Name[:strings.LastIndexByte(stream.Name, '/')+1]
}

func (a *api) createStreams(ctx context.Context, streams []series.Stream) error {
	ack, err := a.creationWriter.CreateStreams(ctx, streams...)
	if err != nil {
		return err
	}
	if err = ack.Wait(ctx); err != nil {
		a.creationWriter.Cancel(ack)
	}
	return err
}
