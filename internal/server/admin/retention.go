package admin

import (
	"context"
	"fmt"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/maintenance"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxPreviewedRanges is the number of ranges that a node reads at once for a preview.
const maxPreviewedRanges = 4

// ChangeRetentionRule implements peer.Node.
func (s *Service) ChangeRetentionRule(ctx context.Context, request *pb.ChangeRetentionRuleRequest) (*pb.ChangeRetentionRuleResponse, error) {
	rule := request.Rule.ToSeries()
	if request.Rule == nil {
		return nil, series.Errorf(series.CodeInvalid, "the request has no rule")
	}
	value := fmt.Sprintf("%+v", rule)
	if request.RemovesRule {
		value = fmt.Sprintf("none for the prefix %q", rule.Prefix)
	}
	err := s.changeSetting(ctx, request.Ticket, "retention rule", value, cluster.ChangeRetentionRule(rule, request.RemovesRule))
	if err == nil && !request.RemovesRule && rule.RawAge > 0 {
		err = s.maintenance.ConfirmTime(ctx)
	}
	return &pb.ChangeRetentionRuleResponse{}, err
}

// PreviewRetention implements peer.Node. It changes no rule. The owners flush, so that the result covers all acknowledged points.
func (s *Service) PreviewRetention(ctx context.Context, request *pb.PreviewRetentionRequest) (*pb.PreviewRetentionResponse, error) {
	state, err := s.configStore.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	rule := request.Rule.ToSeries()
	next, err := state.Settings.WithRetentionRule(rule, request.RemovesRule)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var total series.RetentionPreview
	addPreview := func(preview series.RetentionPreview) {
		mutex.Lock()
		defer mutex.Unlock()
		total.Add(preview)
	}
	if len(request.Ranges) > 0 {
		err = s.previewRanges(ctx, request.Ranges, state.Settings.ListRetentionRules(), next.ListRetentionRules(), rule.Prefix, addPreview)
	} else {
		err = s.snapshots.CallOwners(ctx, listRangeIndexes(state), func(ctx context.Context, owner peer.Node, owned []uint32) error {
			response, err := owner.PreviewRetention(ctx, &pb.PreviewRetentionRequest{Rule: request.Rule, RemovesRule: request.RemovesRule, Ranges: owned})
			if err == nil {
				addPreview(response.ToSeries())
			}
			return err
		})
	}
	return pb.NewRetentionPreview(total), err
}

func listRangeIndexes(state *cluster.State) []uint32 {
	indexes := make([]uint32, len(state.Ranges))
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	return indexes
}

// previewRanges applies rules to the streams whose rule has prefix, or differs from that in previous.
func (s *Service) previewRanges(ctx context.Context, indexes []uint32, previous, rules maintenance.Rules, prefix string,
	emit func(series.RetentionPreview),
) error {
	owner, err := s.getOwner()
	if err != nil {
		return err
	}
	hold := s.pins.NewHold(owner.GetJournal().ID)
	defer hold.Release()
	records, err := owner.ReadFlushedRanges(ctx, indexes, hold.PinRange)
	if err != nil {
		return err
	}
	tagged, err := s.maintenance.ListTaggedStatusNames(ctx, rules)
	if err != nil {
		return err
	}
	now := s.scheduler.Now().UnixNano()
	return s.scheduler.ForEach(ctx, len(records), maxPreviewedRanges, func(ctx context.Context, index int) (err error) {
		var preview series.RetentionPreview
		preview.Largest, err = s.trees.EstimateExpiry(ctx, records[index].Root, func(stream series.Stream) tree.Cutoffs {
			if applied := rules.FindRule(stream); applied.Prefix != prefix && applied == previous.FindRule(stream) {
				return tree.NewCutoffs(series.MinTime)
			}
			preview.StreamCount++
			return rules.ComputeCutoffs(stream, tagged, now)
		})
		for _, stream := range preview.Largest {
			preview.ExpiringStreamCount++
			preview.Total.Add(stream.ExpiryEstimate)
		}
		emit(preview)
		return err
	})
}
