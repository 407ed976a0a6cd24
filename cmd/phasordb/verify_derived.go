package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/rules"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// pointDamageKinds has the kinds of damage whose repair removes points that a query would return.
var pointDamageKinds = []treewalk.DamageKind{treewalk.DamagedTree, treewalk.DamagedCatalog, treewalk.DamagedDeferredBlob, treewalk.DamagedDeferredList}

// protectDerivedPoints only warns of a failure, because its cause can be the damage or a full journal, which only the repair ends.
func protectDerivedPoints(ctx context.Context, connection *client.Client, damages []client.Damage) {
	damages = slices.DeleteFunc(slices.Clone(damages), func(damage client.Damage) bool {
		kind, _, _ := strings.Cut(damage.Message, ":")
		return !slices.Contains(pointDamageKinds, treewalk.DamageKind(kind))
	})
	if len(damages) == 0 {
		return
	}
	outputs, listError := listDerivedStreams(ctx, connection, source.RangeSpan{End: connection.RangeCount()})
	if err := cmp.Or(rules.ProtectDerivedPoints(ctx, connection, outputs, damages, slog.Default()), listError); err != nil {
		fmt.Fprintln(os.Stderr, "warning: 'phasordb rules' can delete the points that it has derived from the damaged data; "+
			"set the tag rule_kept_before of those derived streams, and undo their deletions:", err)
	}
}

// listDerivedStreams omits each range whose metadata list is damaged, because its tags are lost. With an error, the result is incomplete.
func listDerivedStreams(ctx context.Context, connection *client.Client, span source.RangeSpan) ([]series.Stream, error) {
	streams, _, err := connection.NewExecutor().Reader.ListStreams(ctx, rules.NewDerivedStreamFilter(), 0, source.ListOptions{Ranges: &span})
	if !series.HasCode(err, series.CodeDataLoss) {
		return streams, err
	}
	middle := (span.Start + span.End) / 2
	if middle == span.Start {
		return nil, nil
	}
	first, firstError := listDerivedStreams(ctx, connection, source.RangeSpan{Start: span.Start, End: middle})
	second, secondError := listDerivedStreams(ctx, connection, source.RangeSpan{Start: middle, End: span.End})
	return append(first, second...), cmp.Or(firstError, secondError)
}
