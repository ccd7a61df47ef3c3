package shardjob

import "context"

// compareWithPeer sets IsRecoverable if an import would add a needle to the placement's generation, or complete it.
func (e *execution) compareWithPeer(ctx context.Context) error {
	defer e.closeImport()
	if err := e.openImport(ctx); err != nil {
		return err
	}
	needles, err := e.buildCatalog(ctx, nil)
	if err != nil {
		return err
	}
	needleCount, wasComplete := len(needles.entries), needles.isComplete
	e.addImportedNeedles(needles)
	e.result.MissingNeedleCount = len(needles.entries) - needleCount
	e.result.IsRecoverable = e.result.MissingNeedleCount > 0 || needles.isComplete != wasComplete
	return nil
}
