package restore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// lossPrefix starts the name of an object that exists from before the checkpoint of a restore with risks until their report.
	// The name ends with the ID of the restored generation. Release 0.4.0 omits that, so its object applies to any state.
	lossPrefix  = "unreported-loss"
	lossVersion = 1
	// inheritedRiskSuffix marks a risk that was read from such an object.
	inheritedRiskSuffix = " (accepted by an interrupted restore)"
)

func formatLossName(state *cluster.State) string {
	return fmt.Sprintf("%s-%016x", lossPrefix, state.GenerationID)
}

// getUnreportedLoss returns the loss that the restore of the generation of state has accepted. A restore that ended
// before its checkpoint has begun no generation, and has lost nothing.
func (r *restorer) getUnreportedLoss(state *cluster.State) acceptedLoss {
	if loss, isFound := r.unreported[formatLossName(state)]; isFound {
		return loss
	}
	return r.unreported[lossPrefix]
}

// acceptedLoss is the content of an object with lossPrefix.
type acceptedLoss struct {
	risks     []string
	retention time.Duration
}

// mergeRisks returns current, and the risks of l that it lacks.
func (l acceptedLoss) mergeRisks(current []string) []string {
	merged := slices.Clone(current)
	for _, risk := range l.risks {
		if !slices.Contains(current, risk) {
			merged = append(merged, risk+inheritedRiskSuffix)
		}
	}
	return merged
}

func (r *restorer) saveUnreportedLoss(ctx context.Context) error {
	if len(r.result.Risks) == 0 {
		return nil
	}
	data := binary.LittleEndian.AppendUint64([]byte{lossVersion}, uint64(r.result.DisabledRetention))
	data = binary.AppendUvarint(data, uint64(len(r.result.Risks)))
	for _, risk := range r.result.Risks {
		data = wire.AppendBytes(data, strings.TrimSuffix(risk, inheritedRiskSuffix))
	}
	return r.objects.Put(ctx, formatLossName(r.result.State), wire.AppendChecksum(data, 0))
}

func (r *restorer) readUnreportedLosses(ctx context.Context) error {
	r.unreported = map[string]acceptedLoss{}
	for info, err := range r.objects.List(ctx, lossPrefix) {
		if err != nil {
			return err
		}
		data, err := r.objects.ReadAt(ctx, info.Name, 0, int(info.Size))
		if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) { // An empty object has no range.
			return fmt.Errorf("read object %q: %w", info.Name, err)
		}
		r.unreported[info.Name] = parseAcceptedLoss(info.Name, data)
	}
	return nil
}

// parseAcceptedLoss returns a risk for damaged data too, because the existence of the object proves one.
func parseAcceptedLoss(name string, data []byte) acceptedLoss {
	decoder := wire.NewCheckedDecoder(data, lossVersion)
	loss := acceptedLoss{retention: time.Duration(decoder.ReadUint64())}
	for range decoder.ReadCount(1) {
		loss.risks = append(loss.risks, string(decoder.ReadBytes()))
	}
	if decoder.Finish() != nil {
		return acceptedLoss{risks: []string{fmt.Sprintf("the damaged object %q records an unknown problem", name)}}
	}
	return loss
}

func (r *restorer) reportResult(ctx context.Context) {
	if r.config.ReportResult != nil {
		r.config.ReportResult(&r.result)
	}
	names := slices.Sorted(maps.Keys(r.unreported))
	if len(r.result.Risks) > 0 {
		names = append(names, formatLossName(r.result.State))
	}
	if len(names) == 0 {
		return
	}
	if err := r.objects.Delete(ctx, names); err != nil {
		slog.Warn("the next restore can report the same loss, unless the objects are deleted", "objects", names, "error", err)
	}
}
