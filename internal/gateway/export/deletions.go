package export

import (
	"context"
	"net/url"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// ListDeletions returns the deletions that parameters select.
func ListDeletions(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Deletion, error) {
	if err := CheckParameters(parameters, []string{"deletion", "stream", "id", "prefix", "since"}); err != nil {
		return nil, err
	}
	streams, err := ParseStreams(parameters)
	if err != nil {
		return nil, err
	}
	filter := series.DeletionFilter{Streams: series.ListIDs(streams), Prefix: parameters.Get("prefix")}
	for _, text := range parameters["deletion"] {
		id, err := strconv.ParseUint(text, 16, 64)
		if err != nil {
			return nil, invalidf("deletion=%.32q, expected 16 hexadecimal digits", text)
		}
		filter.IDs = append(filter.IDs, series.DeletionID(id))
	}
	if parameters.Has("since") {
		if filter.Since, err = textformat.ParseTime(parameters.Get("since"), time.Now()); err != nil {
			return nil, invalidf("since: %v", err)
		}
	}
	return c.ListDeletions(ctx, filter)
}

// UndoDeletions undoes and returns the result of ListDeletions, which must not be empty.
func UndoDeletions(ctx context.Context, c *client.Client, parameters url.Values) ([]series.Deletion, error) {
	if len(parameters) == 0 {
		return nil, invalidf("no deletion is selected: name deletions, streams, a prefix or a time")
	}
	deletions, err := ListDeletions(ctx, c, parameters)
	if err != nil {
		return nil, err
	}
	if len(deletions) == 0 {
		return nil, series.Errorf(series.CodeNotFound, "no deletion that can be undone matches")
	}
	return deletions, c.UndoDeletions(ctx, deletions)
}
