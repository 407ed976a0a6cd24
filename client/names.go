package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/series"
)

const (
	// listingTimeout is the time for which a call waits for the nodes to list the former names after a finalization.
	listingTimeout   = 10 * time.Second
	maxVerifiedNames = 100_000
	creationTimeout  = 30 * time.Second
	screeningTimeout = time.Second
)

// MayHaveInfluxOrganizations reports whether a release up to 0.4.0 may have stored a stream of an InfluxDB organization.
func (c *Client) MayHaveInfluxOrganizations() bool {
	return c.routes.getTable().formerNames.MayHave(formernames.InfluxOrganizations)
}

// SupportsPlacementKeys reports whether new streams can have names of the forms KEY::REST and NAME@UUID. That needs format version 5.
func (c *Client) SupportsPlacementKeys() bool {
	return c.routes.getTable().formerNames.GetPhase() == formernames.Listed
}

// verifiedNames has the names whose streams have existed, with their IDs. From format version 6, owners rely on none of that.
// It is safe for concurrent use.
type verifiedNames struct {
	mutex sync.Mutex
	ids   map[string]series.StreamID
}

func (v *verifiedNames) findID(name string) (series.StreamID, bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	id, exists := v.ids[name]
	return id, exists
}

func (v *verifiedNames) addStream(stream series.Stream) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.ids == nil || len(v.ids) == maxVerifiedNames {
		v.ids = map[string]series.StreamID{}
	}
	v.ids[stream.Name] = stream.ID
}

// waitForListing returns the former names of the cluster, if possible after the phase formernames.Listing.
func (c *Client) waitForListing(ctx context.Context) formernames.Record {
	table := c.routes.getTable()
	if table.formerNames != formernames.InProgress {
		return table.formerNames
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	for ; table.formerNames == formernames.InProgress && ctx.Err() == nil; table = c.routes.getTable() {
		select {
		case <-table.superseded:
		case <-ctx.Done():
		}
	}
	return table.formerNames
}

// cancelIfUnlisted cancels ack once the cluster has listed its former names without one that runs would create. Its
// owner would refuse that write forever, and the later writes of w would wait behind it.
func (w *Writer) cancelIfUnlisted(ack *Ack, runs []Run) {
	var former []series.Stream
	for _, run := range runs {
		if formernames.IsFormer(run.Stream) {
			former = append(former, run.Stream)
		}
	}
	if len(former) == 0 {
		return
	}
	go func() {
		table := w.client.routes.getTable()
		for ; table.formerNames.GetPhase() < formernames.Listed; table = w.client.routes.getTable() {
			select {
			case <-table.superseded:
			case <-ack.done:
				return
			}
		}
		if slices.ContainsFunc(former, func(stream series.Stream) bool { return table.formerNames.CheckLiteralWrite(stream) != nil }) {
			w.Cancel(ack)
		}
	}()
}

// needsResolution reports whether a write to stream must pass resolveWrittenStreams.
func (c *Client) needsResolution(stream series.Stream) bool {
	return !series.IsPlainName(stream.Name) || !ownids.IsDerivable(stream.ID) || c.isUnannouncedStatus(stream)
}

// isUnannouncedStatus reports whether the owner of stream refuses it until the cluster has recorded its first status stream with an ID of its own.
func (c *Client) isUnannouncedStatus(stream series.Stream) bool {
	return formernames.IsOwnStatusStream(stream) && c.routes.getTable().formerNames.CheckOwnStatusWrite(stream) != nil
}

// resolveWrittenStreams returns streams with the IDs that their names have in this cluster, and does not modify its argument.
// It reads metadata only for a stream with its own ID, and for a placement key before format version 5.
func (c *Client) resolveWrittenStreams(ctx context.Context, streams []series.Stream, isDeletion bool) ([]series.Stream, error) {
	if !slices.ContainsFunc(streams, c.needsResolution) {
		return streams, nil
	}
	record := c.waitForListing(ctx)
	streams = slices.Clone(streams)
	ownersCheckNames := record.GetPhase() == formernames.Listed && record.MayHave(formernames.CheckedNames)
	var unverified []*series.Stream
	for index := range streams {
		stream := &streams[index]
		_, suffixID, hasID := series.CutIDSuffix(stream.Name)
		switch {
		case series.IsPlainName(stream.Name):
		case formernames.IsFormer(*stream):
			if err := record.CheckLiteralWrite(*stream); err != nil {
				return nil, err
			}
		case record.ContainsName(stream.Name) && stream.ID == series.IDFromName(stream.Name):
			stream.ID = series.LiteralID(stream.Name)
		case ownersCheckNames:
		case hasID && stream.ID == suffixID, record.GetPhase() != formernames.Listed && stream.ID == series.IDFromName(stream.Name):
			if id, isVerified := c.verifiedNames.findID(stream.Name); isVerified && (id == stream.ID || record.GetPhase() != formernames.Listed) {
				stream.ID = id
			} else {
				unverified = append(unverified, stream)
			}
		}
	}
	err := c.verifyNames(ctx, record.GetPhase(), unverified)
	if err == nil && ownersCheckNames && len(streams) > 1 {
		err = c.screenNames(ctx, streams)
	}
	if err != nil {
		return nil, err
	}
	var unannounced []series.Stream
	for index := range streams {
		if streams[index] = shortenName(streams[index]); !isDeletion && c.isUnannouncedStatus(streams[index]) {
			unannounced = append(unannounced, streams[index])
		}
	}
	return streams, c.announceStatusStreams(ctx, unannounced)
}

// shortenName removes the suffix @UUID from a name that is too long for a node with it.
func shortenName(stream series.Stream) series.Stream {
	if len(stream.Name) > series.MaxNameBytes {
		stream.Name = stream.BaseName()
	}
	return stream
}

// verifyNames gives each of streams the ID of the stream with its former name, if that exists. It refuses a name such
// as "b@UUID" if the stream with that UUID is called "a", which an owner of release 0.5.0 would accept.
func (c *Client) verifyNames(ctx context.Context, phase formernames.Phase, streams []*series.Stream) error {
	if len(streams) == 0 {
		return nil
	}
	var ids []series.StreamID
	for _, stream := range streams {
		ids = append(ids, stream.ID)
	}
	for _, stream := range streams {
		if phase != formernames.Listed {
			ids = append(ids, series.LiteralID(stream.Name))
		}
	}
	stored, err := c.reader.WithSnapshot(series.Snapshot{}).DescribeStored(ctx, ids)
	if series.HasCode(err, series.CodeForbidden) {
		index := slices.IndexFunc(streams, func(stream *series.Stream) bool { return stream.BaseName() != stream.Name })
		if index >= 0 && phase >= formernames.Listed {
			return series.AsError(err).WithPrefix("check that the stream %q has no other name", streams[index].Name)
		}
		stored = make([]*series.Stream, len(ids))
	} else if err != nil {
		return err
	}
	for index, stream := range streams {
		switch derived := stored[index]; {
		case phase != formernames.Listed && stored[len(streams)+index] != nil, phase == formernames.TooMany && derived == nil:
			stream.ID = series.LiteralID(stream.Name)
			c.verifiedNames.addStream(*stream)
		case derived != nil && derived.BaseName() == stream.BaseName():
			c.verifiedNames.addStream(*stream)
		case derived != nil:
			return ownids.NewSharedIDError(*stream, derived.BaseName())
		case phase != formernames.Listed:
			return formernames.NewPendingError(stream.Name)
		}
	}
	return nil
}

// screenNames refuses a whole write of which the owners would refuse a part. They decide in any case, so it
// reads the stored name of each stream with its own ID at most once, and ignores a failure to do so.
func (c *Client) screenNames(ctx context.Context, streams []series.Stream) error {
	var unscreened []series.Stream
	for _, stream := range streams {
		if stream.BaseName() == stream.Name {
			if ownids.IsDerivable(stream.ID) {
				continue
			}
			stream.Name += "@" + stream.ID.String()
		}
		if _, isScreened := c.verifiedNames.findID(stream.Name); !isScreened {
			unscreened = append(unscreened, stream)
		}
	}
	if len(unscreened) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, screeningTimeout)
	defer cancel()
	stored, err := c.reader.WithSnapshot(series.Snapshot{}).DescribeStored(ctx, series.ListIDs(unscreened))
	for index, stream := range unscreened {
		if err == nil && stored[index] != nil && !ownids.IsUnnamed(series.Stream{ID: stream.ID, Name: stream.BaseName()}) {
			if err := ownids.CheckName(stream, stored[index].BaseName()); err != nil {
				return err
			}
		}
		c.verifiedNames.addStream(stream)
	}
	return nil
}

// announceStatusStreams creates streams in a Writer of its own, because the other writes of the caller's would wait behind their refusals.
func (c *Client) announceStatusStreams(ctx context.Context, streams []series.Stream) error {
	if len(streams) == 0 {
		return nil
	}
	writer := c.NewWriterWithContext(ctx, WriterOptions{RetryTimeout: creationTimeout})
	defer writer.Close()
	ack := writer.newAck() // The number of the request belongs to the caller's write.
	for _, stream := range streams {
		ack.write.AddDescription(writer.layouts.getLayout(stream))
	}
	_, err := writer.submitWrite(ctx, ack)
	if err == nil {
		err = ack.Wait(ctx)
	}
	return err
}

// resolveRuns is resolveWrittenStreams for the streams of runs.
func (c *Client) resolveRuns(ctx context.Context, runs []Run) ([]Run, error) {
	if !slices.ContainsFunc(runs, func(run Run) bool { return c.needsResolution(run.Stream) }) {
		return runs, nil
	}
	streams := make([]series.Stream, len(runs))
	for index, run := range runs {
		streams[index] = run.Stream
	}
	streams, err := c.resolveWrittenStreams(ctx, streams, false)
	if err != nil {
		return nil, err
	}
	runs = slices.Clone(runs)
	for index := range runs {
		runs[index].Stream = streams[index]
	}
	return runs, nil
}
