package source

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/series"
)

// getNameRecord returns the record by which names resolve in the data that r reads.
func (r Reader) getNameRecord() formernames.Record {
	if r.Snapshot.HasUnlistedNames {
		return formernames.Unlisted
	}
	return r.GetFormerNames()
}

// ResolveName returns the stream that name identifies, without any I/O. That is series.Named(name), unless
// a release up to 0.4.0 has stored a stream called name, which then keeps its ID. Unless SupportsPlacementKeys is true,
// every name with a placement key is taken for one of those, and none with the suffix @UUID; ResolveNames is always exact.
func (r Reader) ResolveName(name string) series.Stream {
	stream := series.Named(name)
	if series.IsPlainName(name) {
		return stream
	}
	record := r.getNameRecord()
	if _, _, hasID := series.CutIDSuffix(name); record.ContainsName(name) || !hasID && record.GetPhase() != formernames.Listed {
		stream.ID = series.LiteralID(name)
	}
	return stream
}

// ResolveNames is ResolveName for each of names. But until the cluster has listed the names that a release
// up to 0.4.0 has stored, it asks whether each one with a placement key or the suffix @UUID is among them.
func (r Reader) ResolveNames(ctx context.Context, names []string) ([]series.Stream, error) {
	phase := r.getNameRecord().GetPhase()
	streams := make([]series.Stream, len(names))
	var indexes []int
	var literalIDs []series.StreamID
	for index, name := range names {
		_, _, hasID := series.CutIDSuffix(name)
		if phase == formernames.Listed || phase == formernames.TooMany && !hasID || series.IsPlainName(name) {
			streams[index] = r.ResolveName(name)
			continue
		}
		streams[index], indexes, literalIDs = series.Named(name), append(indexes, index), append(literalIDs, series.LiteralID(name))
	}
	stored, err := r.DescribeStored(ctx, literalIDs)
	for position, stream := range stored {
		if stream != nil {
			streams[indexes[position]].ID = stream.ID
		}
	}
	return streams, err
}

// NameListedStream is series.Stream.WithCanonicalName, but a stream that a release up to 0.4.0 has stored keeps a name that resolves to it.
func (r Reader) NameListedStream(stream series.Stream) series.Stream {
	former := stream
	if former.Name = stream.BaseName(); formernames.IsFormer(former) && r.ResolveName(former.Name).ID == former.ID {
		return former
	}
	return stream.WithCanonicalName()
}

// MayHaveFormerOwnIDs reports whether a release up to 0.4.0 may have stored a stream with an ID of its own, which it found by NAME alone.
func (r Reader) MayHaveFormerOwnIDs() bool {
	return r.getNameRecord().MayHave(formernames.OwnIDs)
}

// MayHaveOwnStatusStreams reports whether the cluster may have a status stream with an ID of its own.
// The result covers every write that was acknowledged before the start of a completed query of c.
func (r Reader) MayHaveOwnStatusStreams() bool {
	return r.hasOwnStatusReply.Load() || r.getNameRecord().MayHave(formernames.OwnStatusStreams)
}

// CheckReadIDs fails for an unknown ID whose name may be that of a stream of release 0.4.0, which would otherwise seem empty.
func (r Reader) CheckReadIDs(ctx context.Context, ids []series.StreamID) error {
	record := r.getNameRecord()
	isListed := record.GetPhase() == formernames.Listed
	if isListed && record.CountNames() == 0 {
		return nil
	}
	doubtful := slices.DeleteFunc(slices.Clone(ids), func(id series.StreamID) bool {
		return !record.Contains(id) && (isListed || id.Version() != series.KeyedIDVersion)
	})
	stored, err := r.DescribeStored(ctx, doubtful)
	index := slices.Index(stored, nil)
	switch {
	case index < 0:
		return err
	case record.GetPhase() < formernames.Listed:
		return formernames.NewPendingError(doubtful[index].String())
	default:
		return series.Errorf(series.CodeNotFound, "stream %s does not exist, but release 0.4.0 has stored one with its name and another ID; "+
			"list the streams, and use the name NAME@UUID", doubtful[index])
	}
}

// SupportsPlacementKeys reports whether new streams can have names of the forms KEY::REST and NAME@UUID.
func (r Reader) SupportsPlacementKeys() bool {
	return r.getNameRecord().GetPhase() == formernames.Listed
}

// HavePlacementKeys reports whether all of ids look keyed, in a cluster whose nodes all evaluate status words.
func (r Reader) HavePlacementKeys(ids []series.StreamID) bool {
	return r.SupportsPlacementKeys() && !slices.ContainsFunc(ids, func(id series.StreamID) bool { return id.Version() != series.KeyedIDVersion })
}
