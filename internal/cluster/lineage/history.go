package lineage

import (
	"cmp"

	"github.com/phasordb/phasordb/internal/pb"
)

// History is what the restores and the promotions of a cluster have made of it. The zero value is unknown.
type History struct {
	ClusterID    uint64     `json:"cluster_id"`
	Generation   uint64     `json:"generation"`
	GenerationID uint64     `json:"generation_id"`
	Promotions   Promotions `json:"promotions,omitempty"`
}

// ToMessage is the inverse of DecodeHistory.
func (h History) ToMessage() *pb.History {
	return &pb.History{ClusterId: h.ClusterID, Generation: h.Generation, GenerationId: h.GenerationID, Promotions: h.Promotions}
}

// DecodeHistory returns the zero value for nil.
func DecodeHistory(message *pb.History) History {
	return History{message.GetClusterId(), message.GetGeneration(), message.GetGenerationId(), message.GetPromotions()}
}

// Compare orders two histories of one cluster by generation, and then by promotions. The histories of two clusters are Unknown.
// They have diverged if the earlier generation has a promotion that the later one lacks, or if two restores began their generation.
func (h History) Compare(other History) Relation {
	byPromotions, byGeneration := h.Promotions.Compare(other.Promotions), Ancestor
	if h.Generation > other.Generation {
		byGeneration = Descendant
	}
	switch {
	case h.ClusterID == 0 || h.ClusterID != other.ClusterID:
		return Unknown
	case h.Generation == other.Generation && h.GenerationID == other.GenerationID:
		return byPromotions
	case h.Generation != other.Generation && (byPromotions == Same || byPromotions == byGeneration):
		return byGeneration
	default:
		return Diverged
	}
}

// IsRestoreOf reports whether h continues other in a later generation.
func (h History) IsRestoreOf(other History) bool {
	return h.Generation > other.Generation && h.Compare(other) == Descendant
}

// Member is a member of etcd, with the history that it has applied. EtcdClusterID is zero if it has no disk.
type Member struct {
	EtcdClusterID uint64
	History       History
}

// FindCurrentEtcdCluster omits each etcd cluster whose history another one continues, whatever their sizes.
// It returns the remaining one with the most members, or zero if there are several.
func FindCurrentEtcdCluster(members []Member) (currentID uint64) {
	memberCounts, histories := map[uint64]int{}, map[uint64]History{}
	for _, member := range members {
		id, history := member.EtcdClusterID, member.History
		if id == 0 {
			continue
		}
		memberCounts[id]++
		known := histories[id]
		if history.ClusterID != 0 && cmp.Or(cmp.Compare(history.Generation, known.Generation), cmp.Compare(len(history.Promotions), len(known.Promotions))) >= 0 {
			histories[id] = history
		}
	}
	for id, history := range histories {
		for _, other := range histories {
			if history.Compare(other) == Ancestor {
				delete(memberCounts, id)
			}
		}
	}
	largestCount := 0
	for id, count := range memberCounts {
		if count > largestCount {
			currentID, largestCount = id, count
		} else if count == largestCount {
			currentID = 0
		}
	}
	return currentID
}
