package importer

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/phasordb/phasordb/series"
)

// sourceIDTag has the UUID that a column called NAME@UUID stated.
const sourceIDTag = "source_id"

// resolveStream returns the stream of the runs called runName. Below a prefix, a column NAME@UUID, as in
// an export, is stored as NAME with sourceIDTag. With its suffix, it would be written to the original stream.
func (t *streamTable) resolveStream(ctx context.Context, runName string) (series.Stream, error) {
	stream, err := t.resolveName(ctx, t.Prefix+runName)
	tags := map[string]string{}
	if baseName := stream.BaseName(); err == nil && t.Prefix != "" && baseName != stream.Name {
		tags[sourceIDTag] = stream.ID.String()
		stream, err = t.resolveName(ctx, baseName)
	} else if err == nil && baseName == stream.ID.String() && baseName != stream.Name {
		stream, err = t.readStoredStream(ctx, stream.ID)
		maps.Copy(tags, stream.Tags)
	}
	if err != nil {
		return stream, err
	}
	if other, isUsed := t.runNames[stream.ID]; isUsed {
		return stream, fmt.Errorf("the columns %q and %q both belong to the stream %q; rename one of them", other, runName, stream.Name)
	}
	t.runNames[stream.ID], stream.Tags = runName, tags
	return stream, nil
}

// readStoredStream returns the stream of a column UUID@UUID, whose name and tags a repair did not know. A write would store any other name permanently.
func (t *streamTable) readStoredStream(ctx context.Context, id series.StreamID) (series.Stream, error) {
	stored, err := t.DescribeStreams(ctx, []series.StreamID{id})
	if err != nil {
		return series.Stream{}, fmt.Errorf("read the name of stream %s: %w", id, err)
	}
	if stored[0] == nil || stored[0].Name == "" || stored[0].Name == id.String() {
		return series.Stream{}, fmt.Errorf("neither the file nor the cluster has the name of stream %s; "+
			"repeat the import once its source has written to it again, or pass --prefix", id)
	}
	return *stored[0], nil
}

func (t *streamTable) resolveName(ctx context.Context, name string) (series.Stream, error) {
	if t.ResolveNames == nil {
		return series.Named(name), nil
	}
	streams, err := t.ResolveNames(ctx, []string{name})
	if err != nil {
		return series.Stream{}, fmt.Errorf("resolve the name %q: %w", name, err)
	}
	return streams[0], nil
}

// checkSourceID refuses a column NAME@UUID if an earlier import has stored NAME with another UUID.
func (t *streamTable) checkSourceID(run Run, stored series.Stream) error {
	stated, earlier := t.byRunName[run.Name].Tags[sourceIDTag], stored.Tags[sourceIDTag]
	if stated != "" && earlier != "" && stated != earlier {
		return fmt.Errorf("the column %q belongs to the stream %q, which has the points of the column with @%s; use another --prefix", run.Name, stored.Name, earlier)
	}
	return nil
}

// TerminatePrefix returns prefix with a final slash, unless it ends in series.KeySeparator.
func TerminatePrefix(prefix string) string {
	if strings.HasSuffix(prefix, series.KeySeparator) {
		return prefix
	}
	return strings.TrimSuffix(prefix, "/") + "/"
}
