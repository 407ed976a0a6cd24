package export

import (
	"context"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// ListDeletions returns the deletions that parameters select.
func ListDeletions(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Deletion, error) {
	filter, err := parseDeletionFilter(ctx, c, parameters)
	if err != nil {
		return nil, err
	}
	return c.ListDeletions(ctx, filter)
}

func parseDeletionFilter(ctx context.Context, c *client.Client, parameters url.Values) (filter series.DeletionFilter, _ error) {
	if err := CheckParameters(parameters, []string{"deletion", "stream", "id", "prefix", "since"}); err != nil {
		return filter, err
	}
	streams, err := parseUncheckedStreams(ctx, c, parameters)
	if err != nil {
		return filter, err
	}
	if err := replaceFormerNames(ctx, c, streams); err != nil {
		return filter, err
	}
	filter = series.DeletionFilter{Streams: series.ListIDs(streams), Prefix: parameters.Get("prefix")}
	for _, text := range parameters["deletion"] {
		id, err := strconv.ParseUint(text, 16, 64)
		if err != nil {
			return filter, invalidf("deletion=%.32q, expected 16 hexadecimal digits", text)
		}
		filter.IDs = append(filter.IDs, series.DeletionID(id))
	}
	if parameters.Has("since") {
		if filter.Since, err = textformat.ParseTime(parameters.Get("since"), time.Now()); err != nil {
			return filter, invalidf("since: %v", err)
		}
	}
	return filter, checkServerTimes(parameters, "since")
}

// replaceFormerNames replaces each of streams that has no deletion, if the stream that release 0.4.0 has stored under its name has one.
func replaceFormerNames(ctx context.Context, c *client.Client, streams []series.Stream) error {
	var filter series.DeletionFilter
	for _, stream := range streams {
		if !series.IsPlainName(stream.Name) {
			filter.Streams = append(filter.Streams, stream.ID, series.LiteralID(stream.Name))
		}
	}
	if len(filter.Streams) == 0 {
		return nil
	}
	deletions, err := c.ListDeletions(ctx, filter)
	hasDeletion := map[series.StreamID]bool{}
	for _, deletion := range deletions {
		hasDeletion[deletion.Stream.ID] = true
	}
	for index, stream := range streams {
		if literalID := series.LiteralID(stream.Name); !hasDeletion[stream.ID] && hasDeletion[literalID] {
			streams[index].ID = literalID
		}
	}
	return err
}

// UndoDeletions undoes and returns the result of ListDeletions, which must not be empty.
// It undoes nothing if parameters name an unknown deletion or stream.
func UndoDeletions(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Deletion, error) {
	if len(parameters) == 0 {
		return nil, invalidf("no deletion is selected: name deletions, streams, a prefix or a time")
	}
	filter, err := parseDeletionFilter(ctx, c, parameters)
	if err != nil {
		return nil, err
	}
	deletions, err := c.ListDeletions(ctx, filter)
	if err != nil {
		return nil, err
	}
	if len(deletions) == 0 {
		return nil, series.Errorf(series.CodeNotFound, "no deletion that can be undone matches")
	}
	if err := checkNamedDeletions(ctx, c, filter, deletions); err != nil {
		return nil, err
	}
	return deletions, c.UndoDeletions(ctx, deletions)
}

// checkNamedDeletions fails if filter names a deletion that is not among matches, or a stream that neither is nor exists.
func checkNamedDeletions(ctx context.Context, c *client.Client, filter series.DeletionFilter, matches []series.Deletion) error {
	isMatched, hasMatch := map[series.DeletionID]bool{}, map[series.StreamID]bool{}
	for _, deletion := range matches {
		isMatched[deletion.ID], hasMatch[deletion.Stream.ID] = true, true
	}
	for _, id := range filter.IDs {
		if !isMatched[id] {
			return series.Errorf(series.CodeNotFound,
				"nothing was undone, because deletion %v is unknown, already undone, past its undo period or outside the selection", id)
		}
	}
	unmatched := slices.DeleteFunc(slices.Clone(filter.Streams), func(id series.StreamID) bool { return hasMatch[id] })
	described, err := c.Describe(ctx, unmatched)
	if index := slices.Index(described, nil); err == nil && index >= 0 {
		return series.Errorf(series.CodeNotFound, "nothing was undone, because stream %s neither exists nor has a matching deletion", unmatched[index])
	}
	return err
}
