package restore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// lossObject exists from before a restore with risks discards their evidence until it has reported them.
	lossObject  = "unreported-loss"
	lossVersion = 1
	// inheritedRiskSuffix marks a risk that was read from lossObject.
	inheritedRiskSuffix = " (accepted by an interrupted restore)"
)

// acceptedLoss is the content of lossObject.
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
	return r.objects.Put(ctx, lossObject, wire.AppendChecksum(data, 0))
}

func (r *restorer) readUnreportedLoss(ctx context.Context) error {
	for info, err := range r.objects.List(ctx, lossObject) {
		if err != nil {
			return err
		}
		if info.Name == lossObject {
			data, err := r.objects.ReadAt(ctx, lossObject, 0, int(info.Size))
			if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) { // An empty object has no range.
				return fmt.Errorf("read object %q: %w", lossObject, err)
			}
			r.unreported = parseAcceptedLoss(data)
		}
	}
	return nil
}

// parseAcceptedLoss returns a risk for damaged data too, because the existence of the object proves one.
func parseAcceptedLoss(data []byte) acceptedLoss {
	decoder := wire.NewCheckedDecoder(data, lossVersion)
	loss := acceptedLoss{retention: time.Duration(decoder.ReadUint64())}
	for range decoder.ReadCount(1) {
		loss.risks = append(loss.risks, string(decoder.ReadBytes()))
	}
	if decoder.Finish() != nil {
		return acceptedLoss{risks: []string{fmt.Sprintf("the damaged object %q records an unknown problem", lossObject)}}
	}
	return loss
}

func (r *restorer) reportResult(ctx context.Context) {
	if r.config.ReportResult != nil {
		r.config.ReportResult(&r.result)
	}
	if len(r.result.Risks) == 0 {
		return
	}
	if err := r.objects.Delete(ctx, []string{lossObject}); err != nil {
		slog.Warn("the next restore will report the same loss, unless the object is deleted", "object", lossObject, "error", err)
	}
}
