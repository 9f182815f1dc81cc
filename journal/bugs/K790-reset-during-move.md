# K790: an unfinished copy becomes the disk after a reset

A model-labelled review reproduced it once on real processes: power fails during `disk move`, the source pair is reset, and the destination is forced.
The settlement in `move_service.cpp` takes the source's missing entry as proof that the move has completed, which a reset makes false.

The proposed fix is untested: store the source's volume id in `MoveRecord`, and trust a missing entry only if that id is unchanged.
