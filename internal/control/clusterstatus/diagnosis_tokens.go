package clusterstatus

import "github.com/phasordb/phasordb/internal/cluster"

func (o *observation) diagnoseTokensFile(problems *problemList, journal *cluster.Journal) {
	if cause := o.nodes[journal.ID].GetTokensFileError(); cause != "" {
		problems.add(critical, "tokens_file_invalid", "Copy a valid file to the node's --tokens-file. A cluster certificate still works.",
			"node %s cannot use its tokens file, so it refuses all tokens after a short grace period: %s", journal.Node, cause)
	}
}
